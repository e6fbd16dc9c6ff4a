// A seccomp filter that fails every write to an eventfd.

#include <gtest/gtest-spi.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <array>
#include <future>

#include "base/error.hpp"
#include "system/serve/processes.hpp"

namespace spray::test {
namespace {

void forbid_writes_of_eight_bytes() {
  std::array<sock_filter, 6> instructions{{
      {BPF_LD | BPF_W | BPF_ABS, 0, 0, offsetof(seccomp_data, nr)},
      {BPF_JMP | BPF_JEQ | BPF_K, 0, 3, SYS_write},
      {BPF_LD | BPF_W | BPF_ABS, 0, 0, offsetof(seccomp_data, args) + 2 * sizeof(std::uint64_t)},
      {BPF_JMP | BPF_JEQ | BPF_K, 0, 1, 8},
      {BPF_RET | BPF_K, 0, 0, SECCOMP_RET_ERRNO | EPERM},
      {BPF_RET | BPF_K, 0, 0, SECCOMP_RET_ALLOW},
  }};
  const sock_fprog program{instructions.size(), instructions.data()};
  SPRAY_CHECK(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
              prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0);
}

// Whether one open and close hangs depends on a race, so there are many. They may fail.
TEST(SlowKnownIssueFailedWakeTest, OpensAndClosesReturn) {
  const ServeProcess cluster("", {"--workers=1"});
  ControlStreams streams;
  ChildProcess child([&] {
    forbid_writes_of_eight_bytes();
    const spray_options options = cluster.make_options();
    for (int attempt = 0; attempt < 40; ++attempt) {
      spray_endpoint* endpoint = nullptr;
      if (spray_open_endpoint(&options, &endpoint) == SPRAY_SUCCESS) {
        spray_close_endpoint(endpoint);
      }
    }
    streams.child.send_value(true);
  });
  const std::future result =
      std::async(std::launch::async, [&] { streams.parent.receive_value<bool>(); });

  EXPECT_NONFATAL_FAILURE(
      EXPECT_EQ(result.wait_for(std::chrono::seconds{4}), std::future_status::ready), "wait_for");

  child.kill_process();
  streams.child.send_value(false);  // It ends the receive.
}

}  // namespace
}  // namespace spray::test
