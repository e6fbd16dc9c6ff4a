#include "host/messaging/channel_context.hpp"

namespace spray::messaging {

Completion ChannelContext::end_operation(const Operation& operation,
                                         spray_write_status status) const {
  const bool is_discarded =
      is_closing && (operation.kind == OperationKind::kReceive || !operation.is_unobserved());
  if (is_peer_failure(status) && !is_discarded) {
    settings.handle_failure(describe_peer_failure(status));
  }
  return make_status_entry(operation, status);
}

}  // namespace spray::messaging
