#include "host/perf/session.hpp"

#include <fmt/core.h>

#include <cstdlib>
#include <cstring>
#include <thread>

#include "base/error.hpp"
#include "base/hash.hpp"

namespace spray::perf {
namespace {

using namespace std::chrono_literals;

// The text "spray-p", and the version of the control protocol.
constexpr std::uint64_t kSignature = 0x01'70'2d'79'61'72'70'73;

Endpoint open_endpoint(const TcpStream& control, spray_options options) {
  const std::string local_host = control.get_local_host();
  if ((options.addresses == nullptr || *options.addresses == '\0') &&
      std::getenv("SPRAY_ADDRESSES") == nullptr) {
    options.addresses = local_host.c_str();
  }
  return Endpoint(options);
}

spray_address exchange_addresses(TcpStream& control, const spray_address& address) {
  control.send_value(kSignature);
  if (control.receive_value<std::uint64_t>() != kSignature) {
    throw RunError("the other end is not `spray perf` of this version");
  }
  control.send_value(address);
  return control.receive_value<spray_address>();
}

}  // namespace

Session::Session(TcpStream control, spray_options options)
    : control_(std::move(control)),
      endpoint_(open_endpoint(control_, options)),
      peer_(endpoint_.connect_peer(exchange_addresses(control_, endpoint_.get_address()))) {
  endpoint_.defer_acknowledgements();  // As on TCP, a reply carries the acknowledgement.
}

void Session::begin_step(const Step& step) {
  step_ = step;
  region_ = {};
  source_.assign(step.size * step.slot_count, std::byte{0});
  destination_.assign(source_.size(), std::byte{0});
  region_ = endpoint_.register_memory(destination_);
  control_.send_value(region_.get_key());
  peer_key_ = control_.receive_value<spray_key>();
}

spray_write Session::make_write(std::uint64_t write_index, bool has_immediate) {
  return {.peer = peer_,
          .key = peer_key_,
          .remote_offset = get_offset(write_index),
          .source = get_source(write_index).data(),
          .size = step_.size,
          .context = write_index,
          .immediate = 0,
          .flags = has_immediate ? SPRAY_WRITE_WITH_IMMEDIATE : 0};
}

void Session::post_writes(std::span<const spray_write> writes) {
  endpoint_.post_writes(writes);
  outstanding_count_ += writes.size();
}

void Session::post_empty_write(std::uint32_t immediate) {
  spray_write write = make_write(0, true);
  write.size = 0;
  write.immediate = immediate;
  post_writes({&write, 1});
}

std::span<const spray_completion> Session::wait_for_completions() {
  std::span<spray_completion> completions;
  while ((completions = endpoint_.poll_completions(completions_, 500ms)).empty()) {
    // During a step nothing is sent on the control connection, so this is its end.
    if (outstanding_count_ == 0 && control_.is_readable()) {
      throw EndOfStreamError("the other end has exited during the test");
    }
  }
  for (const spray_completion& completion : completions) {
    if (completion.status != SPRAY_WRITE_OK) {
      throw WriteError(fmt::format("write {} of {} bytes failed: {}", completion.context,
                                   completion.size, spray_get_status_name(completion.status)));
    }
    outstanding_count_ -= completion.kind == SPRAY_COMPLETION_SEND ? 1 : 0;
  }
  return completions;
}

void Session::drain_writes() {
  while (outstanding_count_ != 0) {
    wait_for_completions();
  }
}

void fill_pattern(std::span<std::byte> bytes, std::uint64_t write_index) {
  const std::uint64_t step = mix_bits(write_index) | 1;
  std::uint64_t word = mix_bits(step);
  std::size_t offset = 0;
  for (; offset + sizeof(word) <= bytes.size(); offset += sizeof(word), word += step) {
    std::memcpy(&bytes[offset], &word, sizeof(word));
  }
  std::memcpy(bytes.data() + offset, &word, bytes.size() - offset);
}

void receive_after_polling(TcpStream& stream, std::span<std::byte> bytes) {
  const auto deadline = std::chrono::steady_clock::now() + 200us;
  while (!stream.is_readable() && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::yield();
  }
  stream.receive_bytes(bytes);
}

}  // namespace spray::perf
