#include "cluster/worker/fencing_notifier.hpp"

#include "net/channel/mailbox.hpp"
#include "net/channel/request.hpp"

namespace spray::cluster {

FencingNotifier::FencingNotifier(Network& network, std::vector<Address> addresses)
    : network_(network), addresses_(std::move(addresses)) {
  if (addresses_.size() > 1) {
    thread_ = std::jthread(std::bind_front(&FencingNotifier::send_notices, this));
  }
}

void FencingNotifier::add_notice(std::size_t address_index, const ReplicatedRecord& record,
                                 Milliseconds interval) {
  const std::lock_guard lock(mutex_);
  notices_[record.key] = {record.key, record.version.fencing_epoch, record.directory_ids,
                          record.scenario_checksum};
  address_index_ = address_index;
  interval_ = interval;
}

void FencingNotifier::clear_notices() {
  const std::lock_guard lock(mutex_);
  notices_.clear();
}

void FencingNotifier::send_notices(const std::stop_token& stop_token) {
  for (Clock::time_point start_time = Clock::now(); !stop_token.stop_requested();
       start_time = Clock::now()) {
    std::unique_lock lock(mutex_);
    const std::map<RecordKey, FencingNotice> notices = notices_;
    const std::size_t own_index = address_index_;
    const Clock::time_point end_time = start_time + interval_;
    const Milliseconds timeout = interval_;
    lock.unlock();
    for (std::size_t index = 0; index < addresses_.size(); ++index) {
      try {
        for (auto entry = notices.begin(); index != own_index && entry != notices.end(); ++entry) {
          send_request(network_, addresses_[index], Liveness{},
                       encode_message<CoordinatorRequest>(entry->second), Clock::now() + timeout,
                       stop_token);
        }
      } catch (const std::exception&) {
        continue;  // Usually nothing listens there.
      }
    }
    sleep_unless_stopped(stop_token, end_time - Clock::now());
  }
}

}  // namespace spray::cluster
