#pragma once

#include <deque>
#include <optional>
#include <string>

#include "cluster/coordinator/record_listener.hpp"
#include "cluster/coordinator/run_directory.hpp"

namespace spray::cluster {

void send_client_reply(const ChannelPointer& client, ReplyKind kind, const std::string& text);

// The `spray inject` requests that wait for a window boundary. One is in progress at a time,
// because a fault's drawn coordinates depend on the faults before it.
class InjectionQueue {
 public:
  explicit InjectionQueue(RunDirectory& directory, RecordListener* listener = nullptr)
      : directory_(directory), listener_(listener) {}

  void add_request(ChannelPointer client, InjectRequest request);

  // Returns the directive of the next valid request, unless one is in progress.
  std::optional<InjectFaults> poll_directive();

  // The request in progress was lost with its epoch, and is sent again.
  void start_epoch() { is_in_progress_ = false; }

  // False for the report of a replay that repeats an earlier injection.
  [[nodiscard]] bool awaits_report(const FaultsInjected& report) const {
    return report.request_number == request_number_;
  }

  // Records the faults of the request in progress, and only then confirms them to its client.
  void commit_faults(const FaultsInjected& report);

  void refuse_requests(const std::string& reason);

 private:
  void finish_request();

  struct Entry {
    ChannelPointer client;
    InjectRequest request;
  };

  RunDirectory& directory_;
  RecordListener* listener_;  // Optional.
  std::deque<Entry> entries_;
  bool is_in_progress_ = false;
  std::uint64_t request_number_ = 0;
};

}  // namespace spray::cluster
