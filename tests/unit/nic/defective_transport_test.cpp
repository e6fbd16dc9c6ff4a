#include <gmock/gmock.h>

#include <deque>
#include <utility>

#include "scenario/parser.hpp"
#include "unit/nic/test_network.hpp"

// Each test breaks the real transport in one way and expects the self-check that names the defect.
namespace spray::nic {
namespace {

using namespace std::chrono_literals;
using transport::Completion;
using transport::CompletionKind;
using transport::Member;
using transport::PacketHeader;
using transport::Placement;

constexpr std::uint32_t kMtu = 4096;
constexpr std::uint32_t kAffectedPacket = 5;

enum class Defect : std::uint8_t {
  kNone,
  kEarlySuccess,
  kSkippedPacket,
  kWrongOffset,
  kWrongBuffer,
  kPlacedDuplicate,
  kPlacedDuplicateAndSkippedPacket,
  kIgnoredChecksum,
  kReorderedReceiveCompletions,
  kReorderedSendCompletions,
  kRepeatedReceiveCompletion,
  kMissingReceiveCompletion,
};

// The NIC constructs its endpoints itself, so the defect is not a constructor argument.
Defect active_defect = Defect::kNone;

class DefectiveEndpoint : public transport::Endpoint {
 public:
  using Endpoint::Endpoint;

  std::uint32_t post_write(const transport::WriteRequest& request, Picoseconds now) {
    const std::uint32_t incarnation = Endpoint::post_write(request, now);
    if (active_defect == Defect::kEarlySuccess) {
      last_request_ = request;
    }
    return incarnation;
  }

  bool poll_stripe(Picoseconds now, transport::Stripe& stripe) {
    const bool has_stripe = Endpoint::poll_stripe(now, stripe);
    // Reports the first write when the second one starts to be sent, without its acknowledgement.
    if (has_stripe && last_request_.has_value() && stripe.header.data.immediate == 1) {
      Completion completion{};
      completion.kind = CompletionKind::kSend;
      completion.size = std::exchange(last_request_, std::nullopt)->size;
      completions_.push_back(completion);
    }
    return has_stripe;
  }

  std::optional<Placement> handle_packet(const PacketHeader& header, Member member,
                                         Picoseconds now) {
    if (active_defect == Defect::kIgnoredChecksum) {
      member.marks &= static_cast<std::uint8_t>(~transport::PacketMarks::kCorruptPayload);
    }
    const std::optional<Placement> placement = Endpoint::handle_packet(header, member, now);
    return header.kind == transport::PacketKind::kData ? alter_placement(header, member, placement)
                                                       : placement;
  }

  [[nodiscard]] bool has_completion() const {
    return !completions_.empty() || Endpoint::has_completion();
  }

  std::optional<Completion> poll_completion() {
    while (const std::optional<Completion> completion = Endpoint::poll_completion()) {
      alter_completion(*completion);
    }
    if (completions_.empty()) {
      return std::nullopt;
    }
    const Completion completion = completions_.front();
    completions_.pop_front();
    return completion;
  }

 private:
  std::optional<Placement> alter_placement(const PacketHeader& header, Member member,
                                           std::optional<Placement> placement) {
    const std::uint64_t offset = transport::get_write_offset(header, member.index, kMtu);
    const bool is_affected = header.data.immediate == 0 && offset == kAffectedPacket * kMtu;
    const bool skips = active_defect == Defect::kSkippedPacket ||
                       active_defect == Defect::kPlacedDuplicateAndSkippedPacket;
    if (!placement.has_value()) {
      if (active_defect == Defect::kPlacedDuplicate ||
          (active_defect == Defect::kPlacedDuplicateAndSkippedPacket &&
           !std::exchange(has_placed_duplicate_, true))) {
        return Placement{.address = header.data.remote_offset + offset,
                         .size = transport::get_payload_size(header, member.index, kMtu)};
      }
    } else if (is_affected && skips) {
      return std::nullopt;
    } else if (is_affected && active_defect == Defect::kWrongOffset) {
      placement->address += kMtu;
    } else if (is_affected && active_defect == Defect::kWrongBuffer) {
      placement->address += workload::get_buffer_address(1);
    }
    return placement;
  }

  void alter_completion(const Completion& completion) {
    const bool is_receive = completion.kind == CompletionKind::kReceive;
    const bool is_first = (is_receive ? completion.immediate : completion.context) == 0;
    if (is_first && active_defect == (is_receive ? Defect::kReorderedReceiveCompletions
                                                 : Defect::kReorderedSendCompletions)) {
      withheld_completion_ = completion;
      return;
    }
    if (is_first && is_receive && active_defect == Defect::kMissingReceiveCompletion) {
      return;
    }
    completions_.push_back(completion);
    if (is_receive && active_defect == Defect::kRepeatedReceiveCompletion) {
      completions_.push_back(completion);
    }
    if (withheld_completion_.has_value()) {
      completions_.push_back(*std::exchange(withheld_completion_, std::nullopt));
    }
  }

  std::deque<Completion> completions_;
  std::optional<Completion> withheld_completion_;
  std::optional<transport::WriteRequest> last_request_;
  bool has_placed_duplicate_ = false;
};

constexpr std::string_view kScenario = R"(
  fabric = { hosts = 2, nics_per_host = 1 }
  job = { steps = 2, step_period = "100us" }
  traffic = [{ pattern = "incast", senders = 1, size = "128KiB", writes = 3 }]
)";

class DefectiveTransportTest : public testing::TestWithParam<std::string> {
 protected:
  // Returns the self-check's message, or an empty string if every write succeeds.
  static std::string run_with_defect(Defect defect, Impairments impairments = {},
                                     const std::string& size = "128KiB", bool has_parity = true) {
    active_defect = defect;
    const Scenario scenario = parse_scenario(
        kScenario, {"job.payload=" + GetParam(), "traffic.0.size=" + size,
                    has_parity ? "transport.tail_parity=true" : "transport.tail_parity=false"});
    try {
      const auto records = TestNetwork<DefectiveEndpoint>(scenario, impairments).run_steps();
      EXPECT_EQ(std::ranges::count(records, WriteOutcome::kOk, &WriteRecord::outcome), 6);
    } catch (const RunError& error) {
      return error.what();
    }
    return "";
  }
};

using testing::HasSubstr;

TEST_P(DefectiveTransportTest, AcceptsTheIntactTransport) {
  EXPECT_EQ(run_with_defect(Defect::kNone), "");
  EXPECT_EQ(run_with_defect(Defect::kNone, {.corruption_period = 7}), "");
  for (const Picoseconds delay : {0us, 20us, 100us}) {
    EXPECT_EQ(run_with_defect(Defect::kNone, {.duplication_period = 3, .duplicate_delay = delay}),
              "");
  }
}

TEST_P(DefectiveTransportTest, CatchesEarlySuccess) {
  EXPECT_THAT(run_with_defect(Defect::kEarlySuccess),
              HasSubstr("succeeded before all its bytes were placed"));
}

TEST_P(DefectiveTransportTest, CatchesSkippedPacket) {
  EXPECT_THAT(run_with_defect(Defect::kSkippedPacket),
              HasSubstr("delivered before all its bytes were placed"));
}

TEST_P(DefectiveTransportTest, CatchesWrongOffset) {
  EXPECT_THAT(run_with_defect(Defect::kWrongOffset),
              HasSubstr("the payload of offset 20480 was placed at offset 24576"));
  EXPECT_THAT(run_with_defect(Defect::kWrongBuffer), HasSubstr("another write's payload"));
}

TEST_P(DefectiveTransportTest, CatchesLateDuplicateInCompleteBuffer) {
  EXPECT_THAT(
      run_with_defect(Defect::kPlacedDuplicate, {.duplication_period = 3, .duplicate_delay = 6us}),
      HasSubstr("a duplicate was placed into a complete buffer"));
}

TEST_P(DefectiveTransportTest, CatchesLateDuplicateInReusedBuffer) {
  const Impairments impairments = {.duplication_period = 3, .duplicate_delay = 100us};
  EXPECT_THAT(
      run_with_defect(Defect::kPlacedDuplicate, impairments, "128KiB", /*has_parity=*/false),
      HasSubstr("a duplicate from an earlier step was placed"));
  // Parity repairs a packet that is only late, so that one is the first duplicate.
  EXPECT_THAT(run_with_defect(Defect::kPlacedDuplicate, impairments),
              HasSubstr("a duplicate was placed into a complete buffer"));
}

// The byte count is right, so only the coverage hash or the real bytes can tell.
TEST_P(DefectiveTransportTest, CatchesDuplicateThatHidesSkippedPacket) {
  EXPECT_THAT(run_with_defect(Defect::kPlacedDuplicateAndSkippedPacket, {.duplication_period = 4}),
              HasSubstr(GetParam() == "bytes" ? "its bytes differ from the source buffer"
                                              : "its placements overlap and leave a gap"));
}

TEST_P(DefectiveTransportTest, CatchesIgnoredChecksum) {
  EXPECT_THAT(run_with_defect(Defect::kIgnoredChecksum, {.corruption_period = 7}),
              HasSubstr("a corrupt payload was placed"));
}

TEST_P(DefectiveTransportTest, CatchesCompletionsOutOfOrder) {
  EXPECT_THAT(run_with_defect(Defect::kReorderedReceiveCompletions, {}, "4KiB"),
              HasSubstr("delivered out of order"));
  EXPECT_THAT(run_with_defect(Defect::kReorderedSendCompletions),
              HasSubstr("sender completion is out of order"));
}

TEST_P(DefectiveTransportTest, CatchesRepeatedOrMissingDelivery) {
  EXPECT_THAT(run_with_defect(Defect::kRepeatedReceiveCompletion), HasSubstr("delivered twice"));
  EXPECT_THAT(run_with_defect(Defect::kMissingReceiveCompletion),
              HasSubstr("succeeded before the receiver's completion"));
}

INSTANTIATE_TEST_SUITE_P(PayloadModes, DefectiveTransportTest,
                         testing::Values("synthetic", "bytes"),
                         [](const auto& case_info) { return case_info.param; });

}  // namespace
}  // namespace spray::nic
