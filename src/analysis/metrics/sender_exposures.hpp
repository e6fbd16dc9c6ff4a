#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "base/topology.hpp"
#include "base/units.hpp"

namespace spray::metrics {

// What one sender did on a link with a fault that loses packets.
struct SenderExposure {
  static constexpr std::size_t kMaxVerdictCount = 16;
  struct Verdict {
    Picoseconds time;
    NicId sender;
    std::uint32_t is_retired;
  };

  NicId sender;
  Picoseconds first_loss_time;        // kNever if it lost no packet.
  Picoseconds last_use_time;          // Of a data packet, while the fault lasts.
  std::span<const Verdict> verdicts;  // The first ones, in time order.
};

// The SenderExposure of each sender that used one faulty link. The link's leaf records the uses and
// each sender's leaf its verdicts. A large run has tens of millions of both, so they are appended
// to flat logs, which compact_logs sorts by sender and combines.
class SenderExposures {
 public:
  // `loss_time` is kNever unless the packet was lost.
  void add_use(NicId sender, Picoseconds time, Picoseconds loss_time);
  void add_verdict(NicId sender, Picoseconds time, bool is_retired);
  // Appends the logs of `other`, without compaction.
  void merge(const SenderExposures& other);
  // Changes no result of visit_senders.
  void compact_logs();

  // In the order of the NIC ids. Works on a copy unless the logs are compact.
  void visit_senders(const std::function<void(const SenderExposure&)>& visit) const;
  [[nodiscard]] std::size_t get_entry_count() const { return uses_.size() + verdicts_.size(); }

  // Equal exposures give equal bytes.
  template <typename Archive>
  void visit_state(Archive& archive) {
    compact_logs();
    archive(uses_, verdicts_);
    compact_use_count_ = uses_.size();
    compact_verdict_count_ = verdicts_.size();
  }

 private:
  struct Use {
    std::uint64_t sender;
    Picoseconds first_loss_time;
    Picoseconds last_time;

    void merge(const Use& other);
  };

  void compact_uses();
  void compact_verdicts();

  std::vector<Use> uses_;
  std::vector<SenderExposure::Verdict> verdicts_;
  // The lengths of the logs' sorted and combined prefixes.
  std::size_t compact_use_count_ = 0;
  std::size_t compact_verdict_count_ = 0;
};

}  // namespace spray::metrics
