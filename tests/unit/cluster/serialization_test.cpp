#include "net/channel/serialization.hpp"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <array>
#include <cstdlib>
#include <functional>
#include <list>
#include <new>

#include "unit/cluster/cluster_testing.hpp"

namespace spray::cluster {
namespace {

// Exits with status 0 if `operation` throws std::bad_alloc in a heap that has room only for small
// objects, such as an error message.
[[noreturn]] void run_without_memory(const std::function<void()>& operation) {
  std::list<std::array<char, 16 << 10>> blocks(1);
  const rlimit limit{1, 1};
  if (setrlimit(RLIMIT_DATA, &limit) != 0) {
    std::_Exit(2);
  }
  try {
    while (true) {
      blocks.emplace_back();
    }
  } catch (const std::bad_alloc&) {
    blocks.pop_front();
  }
  try {
    operation();
  } catch (const std::bad_alloc&) {
    std::_Exit(0);
  }
  std::_Exit(1);
}

// The prefix keeps these from the sanitizers, whose allocators abort at a limit.
TEST(SlowCompressionDeathTest, CompressorReportsARefusedAllocation) {
  StreamCompressor compressor;
  const Bytes bytes = make_bytes(100, 1);

  EXPECT_EXIT(run_without_memory([&] { compressor.add_bytes(bytes); }),
              ::testing::ExitedWithCode(0), "");
}

TEST(SlowCompressionDeathTest, DecompressorReportsARefusedAllocation) {
  const Bytes bytes = compress_value(std::uint64_t{1});

  EXPECT_EXIT(run_without_memory([&] { decompress_bytes(bytes); }), ::testing::ExitedWithCode(0),
              "");
}

}  // namespace
}  // namespace spray::cluster
