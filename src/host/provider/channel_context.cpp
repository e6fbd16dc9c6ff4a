#include "host/provider/channel_context.hpp"

namespace spray::provider {

fi_cq_err_entry ChannelContext::end_operation(const Operation& operation,
                                              spray_write_status status) const {
  const bool is_discarded =
      is_closing && ((operation.completion_flags & FI_RECV) != 0 || !operation.is_unobserved());
  if (is_peer_failure(status) && !is_discarded) {
    settings.handle_failure(
        status == SPRAY_WRITE_TIMEOUT
            ? "an operation has failed, because its peer has ended or has not answered for the "
              "timeout (SPRAY_TIMEOUT_MS on UDP)"
            : "an operation has failed, because a simulated host or a worker of spray serve is "
              "lost, or a call of libspray has failed (see FI_LOG_LEVEL=warn)");
  }
  return make_status_entry(operation, status);
}

}  // namespace spray::provider
