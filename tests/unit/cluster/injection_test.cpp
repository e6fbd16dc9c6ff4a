#include <gmock/gmock.h>

#include "cluster/coordinator/injection_queue.hpp"
#include "cluster/worker/owner_loop.hpp"
#include "scenario/limits.hpp"
#include "scenario/parser.hpp"
#include "support/temporary_directory.hpp"
#include "unit/cluster/null_channel.hpp"

namespace spray::cluster {
namespace {

using namespace std::chrono_literals;
using ::testing::IsEmpty;

class ReplyChannel final : public NullChannel {
 public:
  void send_shared_message(std::shared_ptr<const Bytes> message) override {
    deserialize_values(*message, reply.emplace());
  }

  std::optional<ClientReply> reply;
};

// One owner of one leaf, and three steps that are idle for most of their period.
class InjectionTest : public ::testing::Test {
 protected:
  // Returns the reports of the type `Report`.
  template <typename Report>
  std::vector<Report> run_owner(bool recovers_locally = false) {
    const auto plan = std::make_shared<Plan>();
    plan->members.resize(1);
    plan->replicas.resize(1);
    plan->routing = plan_routing(1, RoutingMode::kDirect);
    plan->leaf_owners = {0};
    plan->recovers_locally = recovers_locally;
    std::vector<Report> reports;
    context.plan = plan;
    context.send_report = [&reports](ReportBody body) {
      if (auto* const report = std::get_if<Report>(&body)) {
        reports.push_back(std::move(*report));
      }
    };
    context.submit_round = [this](RoundData data) {
      context.round_results.push_value(std::move(data));
    };
    context.publish_progress = [](const WorkerProgress&) {};
    OwnerState state(scenario, *plan);
    OwnerLoop(state, context, images, {}).run_rounds();
    return reports;
  }

  FaultsInjected inject_fault(Picoseconds min_start,
                              std::vector<std::string> keys = {"target=plane", "kind=down"}) {
    queue.add_request(client, {std::move(keys)});
    InjectFaults directive = queue.poll_directive().value();
    directive.min_start = min_start;
    context.directives.push_value(encode_message<Directive>(directive));
    FaultsInjected report = run_owner<FaultsInjected>().at(0);
    EXPECT_TRUE(queue.awaits_report(report));
    queue.commit_faults(report);
    return report;
  }

  Scenario scenario = parse_scenario(R"(
      fabric = { hosts = 2, nics_per_host = 1 }
      job = { steps = 3, step_period = "10ms" }
      traffic = [{ pattern = "ring", size = "64KiB" }])");
  test::TemporaryDirectory output;
  test::TemporaryDirectory state_directory;
  RunDirectory directory{scenario, output.get_path(), OpenMode::kCreate};
  InjectionQueue queue{directory};
  std::shared_ptr<ReplyChannel> client = std::make_shared<ReplyChannel>();
  Network network{make_credentials("")};
  ImageService images{network, state_directory.get_path()};
  OwnerContext context;
};

TEST_F(InjectionTest, NoFaultStartsInTheIdleTimeOfAFinishedStep) {
  const std::vector<StepFinished> reports = run_owner<StepFinished>();
  ASSERT_EQ(reports.size(), 3);
  for (const StepFinished& report : reports) {
    EXPECT_EQ(report.fault_horizon, (report.step + 1) * 10ms);
  }
}

TEST_F(InjectionTest, KeepsOffsetsOfStaggeredFaults) {
  const FaultsInjected report = inject_fault(
      5ms, {"target=plane", "kind=down", "count=3", "duration=200us", "stagger=500us"});

  ASSERT_EQ(report.faults.size(), 3);
  for (int index = 0; index < 3; ++index) {
    EXPECT_EQ(report.faults[index].start, 5040us + index * 500us);
    EXPECT_EQ(report.faults[index].end, 5240us + index * 500us);
  }
}

TEST_F(InjectionTest, RankZeroAppliesOnlyTheDirectivesThatTheCoordinatorAccepts) {
  const std::vector<Fault> faults = parse_fault({"target=plane", "kind=down"}, scenario);
  context.directives.push_value(encode_message<Directive>(InjectFaults{faults}));
  context.directive_verdicts.push_value(false);
  EXPECT_THAT(run_owner<FaultsInjected>(/*recovers_locally=*/true), IsEmpty());
  context.directives.push_value(encode_message<Directive>(InjectFaults{faults}));
  context.directive_verdicts.push_value(true);
  EXPECT_EQ(run_owner<FaultsInjected>(/*recovers_locally=*/true).size(), 1);
}

TEST_F(InjectionTest, AFaultMayStartAtTheLimitOfAScenario) {
  inject_fault(kMaxRunTime);
  EXPECT_EQ(client->reply.value().kind, ReplyKind::kSuccess);
  EXPECT_EQ(load_scenario(output.get_path() / "scenario.toml").faults.at(0).start, kMaxRunTime);
}

TEST_F(InjectionTest, AFaultBeyondTheLimitOfAScenarioIsRefused) {
  const FaultsInjected report = inject_fault(kMaxRunTime + 1us);
  EXPECT_EQ(client->reply.value().kind, ReplyKind::kInputError);
  EXPECT_THAT(load_scenario(output.get_path() / "scenario.toml").faults, IsEmpty());
  // A replay repeats the report, which must not answer the next request.
  EXPECT_FALSE(queue.awaits_report(report));
}

}  // namespace
}  // namespace spray::cluster
