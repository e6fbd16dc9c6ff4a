#pragma once

#include "base/units.hpp"

namespace spray::transport {

// Members of one PlainStripe that a driver has placed, and reports in one call.
struct MemberBatch {
  PlaneMask planes;
  PlaneMask marked_planes;   // Of `planes`: with an ECN mark.
  std::uint32_t last_plane;  // Of the stripe's last member, if the batch has that.
  Picoseconds age_sum;       // Of the members, at the arrival of the batch's last one.
};

// A driver with open batches. The receiver calls it before it closes their ACKs or reads their
// connections for any other reason than a packet from their source.
class BatchOwner {
 public:
  // Reports and ends every open batch.
  virtual void end_batches() = 0;

 protected:
  ~BatchOwner() = default;
};

}  // namespace spray::transport
