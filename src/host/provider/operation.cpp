#include "host/provider/operation.hpp"

#include <rdma/fi_errno.h>

#include <array>

namespace spray::provider {

fi_cq_err_entry make_entry(const Operation& operation, int error) {
  fi_cq_err_entry entry{};
  entry.op_context = operation.context;
  entry.flags = operation.completion_flags;
  entry.tag = operation.tag;
  entry.err = error;
  return entry;
}

fi_cq_err_entry make_status_entry(const Operation& operation, spray_write_status status) {
  constexpr std::array kErrors = {0, FI_ETIMEDOUT, FI_EACCES, FI_EINVAL, FI_ECANCELED, FI_EIO};
  fi_cq_err_entry entry = make_entry(operation, kErrors.at(status));
  entry.prov_errno = status;
  // The application tracks no request for such an operation, and the entry identifies none. Open
  // MPI dereferences the context of every error entry, but reports an error of fi_cq_read.
  if (is_peer_failure(status) && operation.context == nullptr && !operation.reports_success) {
    entry.flags |= kFailsQueueRead;
  }
  return entry;
}

fi_cq_err_entry make_peek_entry(const Operation& receive, const RecordHeader& message) {
  fi_cq_err_entry entry = make_entry(receive);
  entry.len = message.size;
  entry.tag = message.tag;
  if ((message.flags & RecordHeader::kHasRemoteData) != 0) {
    entry.flags |= FI_REMOTE_CQ_DATA;
    entry.data = message.remote_data;
  }
  return entry;
}

std::optional<fi_cq_err_entry> make_receive_entry(const Operation& receive,
                                                  const RecordHeader& message) {
  fi_cq_err_entry entry = make_peek_entry(receive, message);
  if (message.size > receive.buffer.size()) {
    entry.len = receive.buffer.size();
    entry.olen = message.size - entry.len;
    entry.err = FI_ETRUNC;
  }
  return entry.err != 0 || receive.reports_success ? std::optional{entry} : std::nullopt;
}

}  // namespace spray::provider
