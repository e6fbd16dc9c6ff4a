#pragma once

#include <array>
#include <optional>

#include "base/prefetch.hpp"
#include "transport/path/path_policy_base.hpp"

namespace spray::transport {

// The labels of one connection's latest uncongested stripes, each to be used once more (REPS,
// arXiv:2407.21625). While frozen, used labels are reused in turn instead of exploring.
class LabelCache {
 public:
  struct Entry {
    PlaneMask planes = 0;
    std::uint16_t label = 0;
    bool is_unused = false;
  };

  void insert(PlaneMask planes, std::uint32_t label) {
    entries_[head_++ % kSize] = {planes, static_cast<std::uint16_t>(label), true};
  }

  void remember_loss_until(Picoseconds time) { loss_end_time_ = time; }
  [[nodiscard]] bool has_recent_loss(Picoseconds now) const { return now < loss_end_time_; }

  // The oldest unused entry that has one of `planes`.
  std::optional<Entry> take_entry(PlaneMask planes, bool is_frozen) {
    for (std::uint32_t age = 0; age < kSize; ++age) {
      Entry& entry = entries_[(head_ + age) % kSize];
      if (entry.is_unused && (entry.planes & planes) != 0) {
        entry.is_unused = false;
        return entry;
      }
    }
    for (std::uint32_t count = 0; count < kSize && is_frozen; ++count) {
      const Entry& entry = entries_[next_frozen_++ % kSize];
      if ((entry.planes & planes) != 0) {
        return entry;
      }
    }
    return std::nullopt;
  }

 private:
  static constexpr std::uint32_t kSize = 8;

  std::array<Entry, kSize> entries_{};
  Picoseconds loss_end_time_{0};
  std::uint32_t head_ = 0;
  std::uint32_t next_frozen_ = 0;
};

// `path_selection = "reps"`: single packets, on labels that have lately been uncongested.
class RepsPolicy : public PathPolicyBase {
 public:
  static constexpr PathTraits kTraits = {};
  static constexpr std::string_view kName = "reps";

  [[nodiscard]] static std::size_t get_connection_size(const Profile& /*profile*/) {
    return sizeof(LabelCache);
  }
  void add_connection(NicContext& /*nic*/) { caches_.emplace_back(); }

  [[nodiscard]] Route select_route(NicContext& nic, const PathHealth& health,
                                   SendConnection& connection, const RouteRequest& request) {
    LabelCache& cache = caches_[request.connection_index];
    const auto entry = cache.take_entry(request.ready.planes, cache.has_recent_loss(request.now));
    return entry ? Route{entry->planes, entry->label}
                 : PathPolicyBase::select_route(nic, health, connection, request);
  }

  void record_report(NicContext& nic, const StripeReport& report) {
    const SentStripe& stripe = report.stripe;
    LabelCache& cache = caches_[stripe.connection_index];
    if (report.outcomes.corrupt != 0) {
      cache.remember_loss_until(stripe.send_time + nic.profile->hold_down_time);
    } else if (report.outcomes.arrived != 0 &&
               (stripe.outstanding & ~report.header.ack.placed) == 0 && !stripe.has_lost_member &&
               !report.feedback.is_marked) {
      cache.insert(stripe.planes, stripe.label);
    }
  }
  void record_loss(NicContext& nic, const StripeLoss& loss) {
    if (loss.is_route_loss) {
      caches_[loss.stripe.connection_index].remember_loss_until(loss.now +
                                                                nic.profile->hold_down_time);
    }
  }

  void prefetch_connection(std::uint32_t connection_index) const {
    prefetch_object(caches_[connection_index]);
  }
  [[nodiscard]] std::size_t get_memory_size() const { return caches_.get_memory_size(); }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(caches_);
  }

 private:
  FlatArray<LabelCache> caches_;  // By connection.
};

}  // namespace spray::transport
