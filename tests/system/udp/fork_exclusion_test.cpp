#include "host/udp/fork_exclusion.hpp"

#include <gtest/gtest.h>
#include <sys/socket.h>
#include <sys/stat.h>

namespace spray::udp {
namespace {

// A file that the child opened under that number would be closed with the inherited endpoint.
TEST(ForkExclusionTest, ChildLosesTheSocketButKeepsItsNumberInUse) {
  GTEST_FLAG_SET(death_test_style, "fast");
  std::vector<FileDescriptor> sockets;
  sockets.emplace_back(socket(AF_INET, SOCK_DGRAM, 0), "socket");
  const ForkExclusion exclusion(sockets);
  struct stat status {};
  EXPECT_EXIT(
      _exit(fstat(sockets[0].get_value(), &status) == 0 && !S_ISSOCK(status.st_mode) ? 0 : 1),
      testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace spray::udp
