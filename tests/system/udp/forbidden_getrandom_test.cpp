// A seccomp filter that forbids getrandom after the process has used it.

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <spray/spray.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <array>

#include "base/error.hpp"
#include "host/backend/random.hpp"
#include "net/channel/authentication.hpp"

namespace spray {
namespace {

// It applies to this thread and to those that it starts.
void forbid_system_call(std::uint32_t number) {
  std::array<sock_filter, 4> instructions{{
      {BPF_LD | BPF_W | BPF_ABS, 0, 0, offsetof(seccomp_data, nr)},
      {BPF_JMP | BPF_JEQ | BPF_K, 0, 1, number},
      {BPF_RET | BPF_K, 0, 0, SECCOMP_RET_ERRNO | EPERM},
      {BPF_RET | BPF_K, 0, 0, SECCOMP_RET_ALLOW},
  }};
  const sock_fprog program{instructions.size(), instructions.data()};
  SPRAY_CHECK(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
              prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0);
}

bool can_open_endpoint() {
  spray_endpoint* endpoint = nullptr;
  const bool is_open = spray_open_endpoint(nullptr, &endpoint) == SPRAY_SUCCESS;
  spray_close_endpoint(endpoint);
  return is_open;
}

class ForbiddenGetrandomTest : public testing::Test {
 protected:
  // Runs `function` in a new process, where it must return true.
  static void check_in_new_process(bool (*function)()) {
    GTEST_FLAG_SET(death_test_style, "threadsafe");
    EXPECT_EXIT(_exit(function() ? 0 : 1), testing::ExitedWithCode(0), "");
  }
};

TEST_F(ForbiddenGetrandomTest, AnotherEndpointOpens) {
  check_in_new_process([] {
    SPRAY_CHECK(can_open_endpoint());
    forbid_system_call(SYS_getrandom);
    return can_open_endpoint();
  });
}

TEST_F(ForbiddenGetrandomTest, GreetingsStillDiffer) {
  check_in_new_process([] {
    const cluster::Credentials credentials = cluster::make_library_credentials("secret");
    forbid_system_call(SYS_getrandom);
    return cluster::make_greeting(credentials).nonce != cluster::make_greeting(credentials).nonce;
  });
}

TEST_F(ForbiddenGetrandomTest, DrawWithoutTheDeviceIsAnError) {
  check_in_new_process([] {
    backend::draw_secret<int>();
    forbid_system_call(SYS_getrandom);
    forbid_system_call(SYS_openat);
    try {
      backend::draw_secret<int>();
    } catch (const RunError&) {
      return true;
    }
    return false;
  });
}

}  // namespace
}  // namespace spray
