#include "analysis/metrics/sender_exposures.hpp"

#include <algorithm>
#include <tuple>

namespace spray::metrics {
namespace {

// Whether `log` has doubled since its last compaction, which bounds the cost of each entry.
bool is_due_for_compaction(const auto& log, std::size_t compact_count) {
  constexpr std::size_t kMinNewEntryCount = 64;
  return log.size() >= 2 * compact_count + kMinNewEntryCount;
}

// A stable sort of `log`, whose first `sorted_count` entries are in order.
void sort_log(auto& log, std::size_t sorted_count, auto get_key) {
  const auto middle = log.begin() + static_cast<std::ptrdiff_t>(sorted_count);
  if (!std::ranges::is_sorted(middle, log.end(), {}, get_key)) {
    std::ranges::stable_sort(middle, log.end(), {}, get_key);
  }
  std::ranges::inplace_merge(log, middle, {}, get_key);
}

}  // namespace

void SenderExposures::Use::merge(const Use& other) {
  first_loss_time = std::min(first_loss_time, other.first_loss_time);
  last_time = std::max(last_time, other.last_time);
}

void SenderExposures::add_use(NicId sender, Picoseconds time, Picoseconds loss_time) {
  const Use use{sender, loss_time, time};
  if (!uses_.empty() && uses_.back().sender == sender) {
    uses_.back().merge(use);
    return;
  }
  uses_.push_back(use);
  if (is_due_for_compaction(uses_, compact_use_count_)) {
    compact_uses();
  }
}

void SenderExposures::add_verdict(NicId sender, Picoseconds time, bool is_retired) {
  verdicts_.push_back({time, sender, is_retired ? 1U : 0U});
  if (is_due_for_compaction(verdicts_, compact_verdict_count_)) {
    compact_verdicts();
  }
}

void SenderExposures::merge(const SenderExposures& other) {
  uses_.insert(uses_.end(), other.uses_.begin(), other.uses_.end());
  verdicts_.insert(verdicts_.end(), other.verdicts_.begin(), other.verdicts_.end());
}

void SenderExposures::compact_logs() {
  if (uses_.size() != compact_use_count_) {
    compact_uses();
  }
  if (verdicts_.size() != compact_verdict_count_) {
    compact_verdicts();
  }
}

void SenderExposures::compact_uses() {
  sort_log(uses_, compact_use_count_, &Use::sender);
  std::size_t count = 0;
  for (const Use& use : uses_) {
    if (count != 0 && uses_[count - 1].sender == use.sender) {
      uses_[count - 1].merge(use);
    } else {
      uses_[count++] = use;
    }
  }
  uses_.resize(count);
  compact_use_count_ = count;
}

void SenderExposures::compact_verdicts() {
  constexpr std::size_t kLimit = SenderExposure::kMaxVerdictCount;
  sort_log(verdicts_, compact_verdict_count_, [](const SenderExposure::Verdict& verdict) {
    return std::tuple(verdict.sender, verdict.time.count());
  });
  std::size_t count = 0;
  for (const SenderExposure::Verdict& verdict : verdicts_) {
    if (count < kLimit || verdicts_[count - kLimit].sender != verdict.sender) {
      verdicts_[count++] = verdict;
    }
  }
  verdicts_.resize(count);
  compact_verdict_count_ = count;
}

void SenderExposures::visit_senders(const std::function<void(const SenderExposure&)>& visit) const {
  SenderExposures copy;
  const bool is_compact = get_entry_count() == compact_use_count_ + compact_verdict_count_;
  if (!is_compact) {
    copy = *this;
    copy.compact_logs();
  }
  const SenderExposures& logs = is_compact ? *this : copy;
  auto end = logs.verdicts_.begin();
  for (const Use& use : logs.uses_) {
    const auto begin = std::find_if(end, logs.verdicts_.end(), [&](const auto& verdict) {
      return verdict.sender >= use.sender;
    });
    end = std::find_if(begin, logs.verdicts_.end(),
                       [&](const auto& verdict) { return verdict.sender != use.sender; });
    visit({static_cast<NicId>(use.sender), use.first_loss_time, use.last_time, {begin, end}});
  }
}

}  // namespace spray::metrics
