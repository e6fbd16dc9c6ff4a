// A peer that is stopped for longer than the timeout, and then resumes.

#include <gtest/gtest.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <csignal>

#include "base/error.hpp"
#include "net/socket/file_descriptor.hpp"
#include "support/api_host.hpp"
#include "system/provider/fabric_node.hpp"

namespace spray::test {
namespace {

using Name = std::array<std::byte, 256>;

// One of the two processes.
struct Side {
  explicit Side(int socket) : control(FileDescriptor(socket, "socket")) {
    const timeval timeout{.tv_sec = kTestTimeout.count(), .tv_usec = 0};
    SPRAY_CHECK(setsockopt(socket, SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof(timeout)) == 0);
    Name name{};
    std::size_t size = name.size();
    SPRAY_CHECK(fi_getname(&node.endpoint->fid, name.data(), &size) == 0);
    SPRAY_CHECK(send(socket, name.data(), name.size(), 0) == name.size() &&
                recv(socket, name.data(), name.size(), MSG_WAITALL) == name.size());
    peer = node.insert_name(name.data());
  }

  // Returns the error of the send's completion.
  int complete_send(std::size_t size) {
    SPRAY_CHECK(FabricNode::retry_post([&] {
                  return fi_send(node.endpoint, buffer.data(), size, nullptr, peer, nullptr);
                }) == 0);
    return node.wait_for_entry().err;
  }

  std::vector<std::byte> buffer = std::vector<std::byte>(100'000);
  FileDescriptor control;
  FabricNode node{find_info(*make_hints(FI_MSG | FI_DIRECTED_RECV))};
  fi_addr_t peer = 0;
};

// The exit status is the error of the operation after the pause: a large send or, if `is_receiver`,
// a receive from any source, which sends nothing to the other side.
[[noreturn]] void run_paused_side(int socket, bool has_earlier_contact, bool is_receiver) noexcept {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  Side side(socket);
  if (has_earlier_contact) {
    side.complete_send(1);
  }
  raise(SIGSTOP);
  if (is_receiver) {
    fi_recv(side.node.endpoint, side.buffer.data(), side.buffer.size(), nullptr, FI_ADDR_UNSPEC,
            nullptr);
    _exit(side.node.wait_for_entry().err);
  }
  _exit(side.complete_send(side.buffer.size()));
}

// Polls until `process` has stopped or exited, and returns its wait status.
int wait_for_process(pid_t process) {
  int status = 0;
  FabricNode::retry_post(
      [&] { return waitpid(process, &status, WNOHANG | WUNTRACED) == 0 ? -FI_EAGAIN : 0; });
  return status;
}

// The parameters are those of run_paused_side.
class PausedPeerTest : public testing::TestWithParam<std::tuple<bool, bool>> {};

TEST_P(PausedPeerTest, LearnsOfTimeoutAtOtherSide) {
  if (std::getenv("SPRAY_CLUSTER") != nullptr) {
    GTEST_SKIP() << "a simulated cluster treats such a client as crashed";
  }
  setenv("SPRAY_TIMEOUT_MS", "2000", 1);
  std::array<int, 2> sockets{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data()), 0);
  const pid_t process = fork();
  if (process == 0) {
    run_paused_side(sockets[1], std::get<0>(GetParam()), std::get<1>(GetParam()));
  }
  close(sockets[1]);
  Side side(sockets[0]);
  ASSERT_TRUE(WIFSTOPPED(wait_for_process(process)));

  EXPECT_EQ(side.complete_send(1), FI_ETIMEDOUT);
  kill(process, SIGCONT);

  EXPECT_EQ(wait_for_process(process), W_EXITCODE(FI_ETIMEDOUT, 0));
}

INSTANTIATE_TEST_SUITE_P(ContactAndOperation, PausedPeerTest,
                         testing::Combine(testing::Bool(), testing::Bool()));

}  // namespace
}  // namespace spray::test
