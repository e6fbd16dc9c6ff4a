#include "host/perf/server.hpp"

#include <fmt/core.h>

#include <cstring>

#include "base/error.hpp"

namespace spray::perf {
namespace {

void verify_write(Session& session, const spray_completion& completion, std::uint64_t write_index) {
  const std::span expected_bytes = session.get_source(write_index);
  fill_pattern(expected_bytes, write_index);
  if (completion.size != expected_bytes.size() ||
      std::memcmp(session.get_destination(write_index).data(), expected_bytes.data(),
                  expected_bytes.size()) != 0) {
    throw RunError(fmt::format("write {} of {} bytes arrived with wrong content", write_index,
                               expected_bytes.size()));
  }
}

void serve_writes(Session& session, StepKind kind) {
  for (std::uint64_t write_index = 0;;) {
    for (const spray_completion& completion : session.wait_for_completions()) {
      if (completion.kind == SPRAY_COMPLETION_SEND) {
        continue;
      }
      if (completion.immediate == kEndMarker) {
        session.drain_writes();
        return;
      }
      if (kind == StepKind::kLatency) {
        const spray_write reply = session.make_write(write_index, true);
        session.post_writes({&reply, 1});
      } else {
        verify_write(session, completion, write_index);
        session.post_empty_write(0);
      }
      ++write_index;
    }
  }
}

void serve_tcp_messages(Session& session, StepKind kind) {
  TcpStream& stream = session.get_control();
  for (std::uint64_t index = 0;; ++index) {
    const std::span message = session.get_destination(index);
    if (kind == StepKind::kTcpLatency) {
      receive_after_polling(stream, message);
      stream.send_bytes(session.get_source(index));
    } else {
      stream.receive_bytes(message);
    }
    if (message.front() == std::byte{kEndMarker}) {
      return;
    }
  }
}

void check_step(const Step& step) {
  if (step.kind > StepKind::kTcpLatency || step.size == 0 || step.size > kMaxWriteSize ||
      step.slot_count == 0 || step.slot_count > 2 * kMaxWriteSize / step.size) {
    throw RunError(fmt::format("the client asks for an invalid step: {} slots of {} bytes",
                               step.slot_count, step.size));
  }
}

}  // namespace

void serve_client(Session& session) {
  TcpStream& control = session.get_control();
  for (Step step{}; (step = control.receive_value<Step>()).kind != StepKind::kEnd;) {
    check_step(step);
    session.begin_step(step);
    if (step.kind >= StepKind::kTcpBandwidth) {
      serve_tcp_messages(session, step.kind);
    } else {
      serve_writes(session, step.kind);
    }
    control.send_value(kEndMarker);
  }
}

}  // namespace spray::perf
