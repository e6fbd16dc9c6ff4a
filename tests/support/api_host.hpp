#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <spray/spray.hpp>
#include <vector>

#include "base/hash.hpp"

namespace spray::test {

// Long enough that only a defect reaches it.
inline constexpr std::chrono::seconds kTestTimeout{60};

inline std::vector<std::byte> generate_bytes(std::size_t size, std::uint64_t seed) {
  std::vector<std::byte> bytes(size);
  for (std::size_t index = 0; index < size; ++index) {
    bytes[index] = static_cast<std::byte>(mix_bits(seed << 40 | index) | 1);
  }
  return bytes;
}

inline bool is_zero(std::span<const std::byte> bytes) {
  return std::ranges::all_of(bytes, [](std::byte value) { return value == std::byte{0}; });
}

inline spray_write make_write(spray_peer peer, spray_key key, std::uint64_t offset,
                              std::span<const std::byte> source, std::uint32_t immediate = 0) {
  return {.peer = peer,
          .key = key,
          .remote_offset = offset,
          .source = source.data(),
          .size = source.size(),
          .context = immediate,
          .immediate = immediate,
          .flags = SPRAY_WRITE_WITH_IMMEDIATE};
}

// An endpoint with one registered region, which starts as zeros.
struct Host {
  explicit Host(std::size_t memory_size = 0, const spray_options& options = {})
      : memory(memory_size), endpoint(options), region(endpoint.register_memory(memory)) {}

  spray_peer connect_to(const Host& other) {
    return endpoint.connect_peer(other.endpoint.get_address());
  }

  // Throws after kTestTimeout without a completion.
  std::vector<spray_completion> wait_for_completions(std::size_t count) {
    std::vector<spray_completion> completions(count);
    for (std::span remainder(completions); !remainder.empty();) {
      const std::size_t polled_count = endpoint.poll_completions(remainder, kTestTimeout).size();
      if (polled_count == 0) {
        throw std::runtime_error("no completion arrived");
      }
      remainder = remainder.subspan(polled_count);
    }
    return completions;
  }

  std::vector<spray_write_status> wait_for_statuses(std::size_t count) {
    std::vector<spray_write_status> statuses;
    for (const spray_completion& completion : wait_for_completions(count)) {
      statuses.push_back(completion.status);
    }
    return statuses;
  }

  spray_write_status complete_write(const spray_write& write) {
    endpoint.post_write(write);
    return wait_for_statuses(1).front();
  }

  [[nodiscard]] bool has_completion() {
    spray_completion completion{};
    return !endpoint.poll_completions({&completion, 1}).empty();
  }

  std::vector<std::byte> memory;
  Endpoint endpoint;
  Region region;
};

}  // namespace spray::test
