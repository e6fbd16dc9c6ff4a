#include "host/nccl/interface_selection.hpp"

#include <gtest/gtest.h>

#include "base/error.hpp"

namespace spray::nccl {
namespace {

using Names = std::vector<std::string>;

TEST(NcclInterfaceTest, DefaultPrefersInfiniBandAndAvoidsLocalInterfaces) {
  EXPECT_EQ(select_interface(Names{"lo", "docker0", "eth0", "ib0"}, ""), "ib0");
  EXPECT_EQ(select_interface(Names{"lo", "docker0", "virbr0", "eth0"}, ""), "eth0");
  EXPECT_EQ(select_interface(Names{"lo"}, ""), "lo");
}

TEST(NcclInterfaceTest, FilterHasPrefixesWholeNamesOrExclusions) {
  const Names names = {"lo", "eth10", "eth1", "bond0"};
  EXPECT_EQ(select_interface(names, "ens,eth1"), "eth10");
  EXPECT_EQ(select_interface(names, "=eth1"), "eth1");
  EXPECT_EQ(select_interface(names, "^lo,eth,"), "bond0");
  EXPECT_EQ(select_interface(names, "^=lo,eth10"), "eth1");
  EXPECT_THROW(select_interface(names, "ens"), InputError);
}

}  // namespace
}  // namespace spray::nccl
