#include "analysis/metrics/sender_exposures.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <tuple>

#include "base/archive.hpp"
#include "base/hash.hpp"

namespace spray::metrics {
namespace {

// The first loss, the last use, and the times of the verdicts.
using ExposureValues = std::tuple<Picoseconds, Picoseconds, std::vector<Picoseconds>>;

std::map<NicId, ExposureValues> list_exposures(const SenderExposures& exposures) {
  std::map<NicId, ExposureValues> values;
  exposures.visit_senders([&](const SenderExposure& sender) {
    std::vector<Picoseconds> times;
    for (const SenderExposure::Verdict& verdict : sender.verdicts) {
      times.push_back(verdict.time);
    }
    EXPECT_TRUE(
        values.try_emplace(sender.sender, sender.first_loss_time, sender.last_use_time, times)
            .second);
  });
  return values;
}

std::vector<std::byte> save_exposures(SenderExposures exposures) {
  std::vector<std::byte> bytes;
  ArchiveWriter writer(bytes);
  writer(exposures);
  return bytes;
}

TEST(SenderExposuresTest, CombinesEachSendersEntriesInAnyMergeOrder) {
  constexpr NicId kSenderCount = 100;
  std::map<NicId, ExposureValues> expected;
  std::array<SenderExposures, 3> parts;
  for (std::uint64_t index = 0; index < 5000; ++index) {
    const auto sender = static_cast<NicId>(hash_values(1, index) % kSenderCount);
    const Picoseconds time{hash_values(2, index) % 1'000'000'000};
    SenderExposures& part = parts.at(hash_values(3, index) % parts.size());
    auto& [first_loss_time, last_use_time, verdict_times] =
        expected.try_emplace(sender, kNever, time, std::vector<Picoseconds>()).first->second;
    const Picoseconds loss_time = index % 50 == 0 ? time : kNever;
    part.add_use(sender, time, loss_time);
    first_loss_time = std::min(first_loss_time, loss_time);
    last_use_time = std::max(last_use_time, time);
    if (index % kSenderCount < sender) {
      part.add_verdict(sender, time, /*is_retired=*/true);
      part.add_verdict(kSenderCount + sender, time, /*is_retired=*/true);  // It has no use.
      verdict_times.insert(std::ranges::upper_bound(verdict_times, time), time);
      verdict_times.resize(std::min(verdict_times.size(), SenderExposure::kMaxVerdictCount));
    }
  }

  SenderExposures forward;
  SenderExposures backward;
  for (std::size_t index = 0; index < parts.size(); ++index) {
    forward.merge(parts.at(index));
    backward.merge(parts.at(parts.size() - 1 - index));
    backward.compact_logs();
  }

  EXPECT_EQ(list_exposures(forward), expected);
  EXPECT_EQ(list_exposures(backward), expected);
  EXPECT_EQ(save_exposures(forward), save_exposures(backward));
}

TEST(SenderExposuresTest, SizeFollowsTheSendersAndNotThePackets) {
  SenderExposures exposures;
  for (std::int64_t index = 0; index < 100'000; ++index) {
    exposures.add_use(static_cast<NicId>(index % 4), Picoseconds{index}, kNever);
    exposures.add_verdict(static_cast<NicId>(index % 4), Picoseconds{index}, index % 8 < 4);
  }
  EXPECT_LT(exposures.get_entry_count(), 300);
}

}  // namespace
}  // namespace spray::metrics
