#pragma once

#include "host/provider/object.hpp"

namespace spray::provider {

class Fabric : public Object<Fabric, fid_fabric> {
 public:
  static int open_fabric(fi_fabric_attr* attributes, fid_fabric** output, void* context);

  explicit Fabric(void* context);
};

}  // namespace spray::provider
