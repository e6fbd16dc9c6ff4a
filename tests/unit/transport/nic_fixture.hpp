#pragma once

#include <gtest/gtest.h>

#include "transport/nic_context.hpp"

namespace spray::transport {

// NIC 0 of a default fabric with two NICs on each of four leaves.
class NicFixture : public testing::Test {
 protected:
  explicit NicFixture(bool has_trimming = true)
      : topology_(
            {.host_count = 8, .nics_per_host = 1, .nics_per_leaf = 2, .trimming = has_trimming}) {}

  [[nodiscard]] const Profile& get_profile() const { return profile_; }
  NicContext& get_nic() { return nic_; }

 private:
  Topology topology_;
  Profile profile_{TransportConfig{}, topology_, 1};
  NicContext nic_{profile_, 0};
};

}  // namespace spray::transport
