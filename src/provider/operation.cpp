#include "provider/operation.hpp"

#include <rdma/fi_errno.h>

#include <algorithm>
#include <array>

namespace spray::provider {
namespace {

fi_cq_err_entry& append_entry(CompletionList& completions, const Operation& operation) {
  fi_cq_err_entry& entry = completions.emplace_back();
  entry.op_context = operation.context;
  entry.flags = operation.completion_flags;
  return entry;
}

}  // namespace

void complete_operation(CompletionList& completions, const Operation& operation,
                        spray_write_status status, std::size_t size) {
  if (status != SPRAY_WRITE_OK) {
    constexpr std::array kErrors = {0, FI_ETIMEDOUT, FI_EACCES, FI_EINVAL, FI_ECANCELED, FI_EIO};
    fail_operation(completions, operation, kErrors.at(status), status);
    return;
  }
  const bool is_truncated = size > operation.buffer.size();
  if (!operation.reports_success && !is_truncated) {
    return;
  }
  fi_cq_err_entry& entry = append_entry(completions, operation);
  entry.len = std::min(size, operation.buffer.size());
  entry.olen = size - entry.len;
  entry.err = is_truncated ? FI_ETRUNC : 0;
  if ((operation.completion_flags & FI_RECV) != 0 && operation.remote_data) {
    entry.flags |= FI_REMOTE_CQ_DATA;
    entry.data = *operation.remote_data;
  }
}

void fail_operation(CompletionList& completions, const Operation& operation, int error,
                    spray_write_status status) {
  fi_cq_err_entry& entry = append_entry(completions, operation);
  entry.err = error;
  entry.prov_errno = status;
}

}  // namespace spray::provider
