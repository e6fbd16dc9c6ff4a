#include "host/messaging/operation.hpp"

namespace spray::messaging {

Completion make_entry(const Operation& operation, CompletionError error) {
  return {.context = operation.context,
          .tag = operation.tag,
          .kind = operation.kind,
          .error = error,
          .is_tagged = operation.is_tagged};
}

Completion make_status_entry(const Operation& operation, spray_write_status status) {
  Completion entry = make_entry(
      operation, status == SPRAY_WRITE_OK ? CompletionError::kNone : CompletionError::kTransport);
  entry.status = status;
  entry.is_untracked_failure =
      is_peer_failure(status) && operation.context == nullptr && !operation.reports_success;
  return entry;
}

Completion make_peek_entry(const Operation& receive, const RecordHeader& message) {
  Completion entry = make_entry(receive);
  entry.size = message.size;
  entry.tag = message.tag;
  if ((message.flags & RecordHeader::kHasRemoteData) != 0) {
    entry.remote_data = message.remote_data;
  }
  return entry;
}

std::optional<Completion> make_receive_entry(const Operation& receive,
                                             const RecordHeader& message) {
  Completion entry = make_peek_entry(receive, message);
  if (message.size > receive.buffer.size()) {
    entry.size = receive.buffer.size();
    entry.truncated_size = message.size - entry.size;
    entry.error = CompletionError::kTruncated;
    return entry;
  }
  return receive.reports_success ? std::optional{entry} : std::nullopt;
}

const char* describe_peer_failure(spray_write_status status) {
  return status == SPRAY_WRITE_TIMEOUT
             ? "an operation has failed, because its peer has ended or has not answered for the "
               "timeout (SPRAY_TIMEOUT_MS on UDP)"
             : "an operation has failed, because a simulated host or a worker of spray serve is "
               "lost, or a call of libspray has failed";
}

}  // namespace spray::messaging
