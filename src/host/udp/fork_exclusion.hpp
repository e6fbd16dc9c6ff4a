#pragma once

#include <list>
#include <vector>

#include "net/socket/file_descriptor.hpp"

namespace spray::udp {

// While it exists, a child of `fork` closes its copies of `sockets`. They would keep the ports
// bound after the endpoint has ended, so that no peer would get a refusal.
class ForkExclusion {
 public:
  explicit ForkExclusion(const std::vector<FileDescriptor>& sockets);
  ForkExclusion(const ForkExclusion&) = delete;
  ForkExclusion& operator=(const ForkExclusion&) = delete;
  ~ForkExclusion();

 private:
  std::list<std::vector<int>>::iterator entry_;
};

}  // namespace spray::udp
