// Posts COUNT writes of 2,112 bytes and a tenth as many scattered ones of 8 bytes in one call, over
// loopback, and waits for their completions. bench/speed/scaling.py measures it.
#include <algorithm>
#include <iostream>
#include <numeric>
#include <random>
#include <spray/spray.hpp>
#include <string>

namespace {

constexpr std::size_t kHeaderSize = 8;
constexpr std::size_t kRowSize = 2112;
constexpr std::size_t kRecordSize = kHeaderSize + kRowSize;

void transfer_records(std::size_t record_count) {
  const std::vector<std::byte> source(kRowSize);
  std::vector<std::byte> target(record_count * kRecordSize);
  spray::Endpoint sender;
  spray::Endpoint receiver;
  const spray::Region region = receiver.register_memory(target);
  const spray_peer peer = sender.connect_peer(receiver.get_address());
  std::vector<spray_write> writes;
  const auto add_write = [&](std::size_t offset, std::size_t size) {
    writes.push_back({peer, region.get_key(), offset, source.data(), size, 0, 0, 0});
  };
  std::vector<std::size_t> indices(record_count);
  std::iota(indices.begin(), indices.end(), 0);
  std::ranges::shuffle(indices, std::mt19937_64{record_count});
  for (const std::size_t index : std::span(indices).first(record_count / 10)) {
    add_write(index * kRecordSize, kHeaderSize);
  }
  for (std::size_t index = 0; index < record_count; ++index) {
    add_write(index * kRecordSize + kHeaderSize, kRowSize);
  }
  sender.post_writes(writes);
  for (std::size_t index = 0; index < writes.size(); ++index) {
    if (sender.wait_for_completion().status != SPRAY_WRITE_OK) {
      throw std::runtime_error("a write has failed");
    }
  }
}

}  // namespace

int main(int argument_count, char** arguments) try {
  if (argument_count != 2) {
    throw std::invalid_argument("usage: udp_large_post COUNT");
  }
  transfer_records(std::stoul(arguments[1]));
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
