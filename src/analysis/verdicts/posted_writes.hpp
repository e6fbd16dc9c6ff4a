#pragma once

#include <cstdint>
#include <vector>

#include "analysis/metrics/index_set.hpp"
#include "analysis/metrics/leaf_context.hpp"

namespace spray::metrics {

// Tells which writes are posted exactly at their planned start. A receiver's leaf gets a notice of
// every other post.
class OnTimePosts {
 public:
  // `scenario` must outlive the object.
  explicit OnTimePosts(const Scenario& scenario);

  [[nodiscard]] bool contains(const workload::PlannedWrite& write) const;

 private:
  const Scenario* scenario_;
  std::vector<std::uint32_t> faulty_hosts_;  // Sorted.
};

// The writes that have been posted to one NIC in a step, up to a time that only advances. Until
// load_plan it holds only those with a notice, and no size.
class PostedWrites {
 public:
  struct Receiver {
    const workload::TrafficPlan* plan;
    std::uint32_t step;
    NicId nic;
  };

  void add_post(std::uint32_t incoming_index, Picoseconds time);
  // Adds the writes that need no notice. Only the first call has an effect.
  void load_plan(const Receiver& receiver, const OnTimePosts& on_time_posts,
                 Picoseconds step_start);
  // Includes the posts at or before `time`.
  void advance_time(const Receiver& receiver, Picoseconds time);

  [[nodiscard]] const IndexSet& get_writes() const { return writes_; }
  // In payload bytes.
  [[nodiscard]] std::uint64_t get_size() const { return size_; }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(writes_, later_posts_, size_, has_plan_);
  }

 private:
  struct Post {
    Picoseconds time;
    std::uint64_t incoming_index;

    auto operator<=>(const Post&) const = default;
  };

  IndexSet writes_;
  std::vector<Post> later_posts_;  // A heap with the earliest first.
  std::uint64_t size_ = 0;
  bool has_plan_ = false;
};

}  // namespace spray::metrics
