#include "serve/clock_readers.hpp"

#include <algorithm>

#include "cluster/worker/clock_pacer.hpp"

namespace spray::serve {

using cluster::Clock;
using cluster::ClockPacer;

void ClockReaders::remove_client(NicId nic) {
  first_request_times_.erase(nic);
  if (nic == watching_nic_) {
    watch_end_ = {};
  }
}

void ClockReaders::record_request(NicId nic, bool has_outstanding_write, Clock::time_point now) {
  std::optional<Clock::time_point>& first_time = first_request_times_[nic];
  if (has_outstanding_write) {
    return;
  }
  if (!first_time) {
    first_time = now;
  } else if (now - *first_time > ClockPacer::kTick) {
    watching_nic_ = nic;
    watch_end_ = now + ClockPacer::kMaxLag;
  }
}

void ClockReaders::record_activity(NicId nic) {
  if (!first_request_times_.contains(nic)) {
    return;
  }
  remove_client(nic);
  add_reader(nic);
}

Clock::duration ClockReaders::get_watch_duration(Clock::time_point now) const {
  return std::max(watch_end_, now) - now;
}

}  // namespace spray::serve
