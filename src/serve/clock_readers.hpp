#pragma once

#include <map>
#include <optional>

#include "base/topology.hpp"
#include "cluster/channel/channel.hpp"

namespace spray::serve {

// The clients that have read the simulated clock. Each may be measuring with it, even while only
// others write. One that repeats its request after ClockPacer::kTick, with no other activity, waits
// for it.
class ClockReaders {
 public:
  void add_reader(NicId nic) { first_request_times_.try_emplace(nic); }
  void remove_client(NicId nic);

  void record_request(NicId nic, bool has_outstanding_write, cluster::Clock::time_point now);
  // For any other message of a client, and for the end of its writes.
  void record_activity(NicId nic);

  [[nodiscard]] bool has_measuring_client() const { return !first_request_times_.empty(); }
  // How much longer a client is taken to wait for the clock; 0 if none is.
  [[nodiscard]] cluster::Clock::duration get_watch_duration(cluster::Clock::time_point now) const;

 private:
  // By reader: its first request since its latest activity.
  std::map<NicId, std::optional<cluster::Clock::time_point>> first_request_times_;
  // The latest client that waits. If that one acts, another replaces it with its next request.
  NicId watching_nic_ = 0;
  cluster::Clock::time_point watch_end_;
};

}  // namespace spray::serve
