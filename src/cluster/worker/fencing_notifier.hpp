#pragma once

#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "cluster/protocol/control_messages.hpp"
#include "net/channel/network.hpp"

namespace spray::cluster {

// Sends FencingNotices to the other addresses of --join. A coordinator that was paused or cut off
// has no worker left from which it could learn of its successor.
class FencingNotifier {
 public:
  // Starts a thread if there are several `addresses`.
  FencingNotifier(Network& network, std::vector<Address> addresses);

  // The coordinator at `address_index` has sent `record`. The notice repeats every `interval`.
  void add_notice(std::size_t address_index, const ReplicatedRecord& record, Milliseconds interval);
  void clear_notices();

 private:
  void send_notices(const std::stop_token& stop_token);

  Network& network_;
  std::vector<Address> addresses_;
  std::mutex mutex_;  // Guards the next three.
  std::map<RecordKey, FencingNotice> notices_;
  std::size_t address_index_ = 0;
  Milliseconds interval_{1000};
  std::jthread thread_;
};

}  // namespace spray::cluster
