#include "host/backend/conversion.hpp"

#include "transport/config.hpp"

namespace spray::backend {

using transport::WriteStatus;

static_assert(SPRAY_MAX_WRITE_SIZE == transport::kMaxWriteSize);
static_assert(SPRAY_WRITE_OK == static_cast<int>(WriteStatus::kOk) &&
              SPRAY_WRITE_TIMEOUT == static_cast<int>(WriteStatus::kTimeout) &&
              SPRAY_WRITE_INVALID_KEY == static_cast<int>(WriteStatus::kInvalidKey) &&
              SPRAY_WRITE_OUT_OF_BOUNDS == static_cast<int>(WriteStatus::kOutOfBounds) &&
              SPRAY_WRITE_FLUSHED == static_cast<int>(WriteStatus::kFlushed));

transport::WriteRequest convert_write(const spray_write& write) {
  return {.destination = write.peer,
          .key = write.key,
          .remote_offset = write.remote_offset,
          .source_address = reinterpret_cast<std::uintptr_t>(write.source),
          .size = write.size,
          .context = write.context,
          .immediate = write.immediate,
          .has_immediate = (write.flags & SPRAY_WRITE_WITH_IMMEDIATE) != 0,
          .priority = (write.flags & SPRAY_WRITE_HIGH_PRIORITY) != 0
                          ? transport::Priority::kHigh
                          : transport::Priority::kNormal};
}

spray_completion convert_completion(const transport::Completion& completion) {
  const bool is_send = completion.kind == transport::CompletionKind::kSend;
  return {.kind = is_send ? SPRAY_COMPLETION_SEND : SPRAY_COMPLETION_RECEIVE,
          .status = static_cast<spray_write_status>(completion.status),
          .peer = completion.peer,
          .immediate = is_send ? 0 : completion.immediate,
          .context = is_send ? completion.context : 0,
          .size = completion.size};
}

spray_plane_evidence convert_plane_evidence(const transport::PlaneEvidence& plane) {
  return {.sent_packets = plane.sent_packets,
          .lost_packets = plane.lost_packets - std::min(plane.spurious_losses, plane.lost_packets),
          .late_packets = plane.late_packets,
          .received_packets = plane.received_packets,
          .marked_packets = plane.marked_packets,
          .trimmed_packets = plane.trimmed_packets,
          .corrupt_packets = plane.corrupt_packets,
          .port_outages = plane.port_outages};
}

spray_counters convert_counters(const transport::Counters& counters) {
  spray_counters result{};
  result.data_packets = counters.data_packets;
  result.retransmitted_packets = counters.retransmitted_packets;
  result.spurious_packets = counters.spurious_packets;
  result.control_packets = counters.control_packets;
  result.rejected_packets = counters.rejected_packets;
  return result;
}

spray_completion make_failed_completion(const spray_write& write, spray_write_status status) {
  return {.kind = SPRAY_COMPLETION_SEND,
          .status = status,
          .peer = write.peer,
          .immediate = 0,
          .context = write.context,
          .size = write.size};
}

}  // namespace spray::backend
