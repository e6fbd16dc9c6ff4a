#include "fuzz/record_checker.hpp"

#include <gmock/gmock.h>

#include "scenario/parser.hpp"

// The checker must reject the record of a correct run after each kind of edit.
namespace spray::fuzz {
namespace {

using namespace std::chrono_literals;

class RecordCheckerTest : public testing::Test {
 protected:
  void add_fault(const std::vector<std::string>& assignments) {
    scenario.faults.push_back(parse_fault(assignments, scenario).at(0));
  }

  // Gives the last message of the connection the error `status` at `time`.
  void fail_last_write(const std::string& status, Picoseconds time) {
    WriteRow& row = record.writes.back();
    row.status = status;
    row.completion_time = time;
    row.placement_time = row.delivery_time = kNever;
  }

  [[nodiscard]] std::string get_violation() const {
    return check_record(scenario, record).value_or("");
  }

  Scenario scenario = parse_scenario(R"(
    fabric = { hosts = 2, nics_per_host = 1, nics_per_leaf = 1, planes = 2, spines = 2 }
    transport = { timeout = "5ms" }
    traffic = [{ pattern = "incast", senders = 1, size = "64KiB", writes = 3 }])");
  RunRecord record = record_run(scenario);
};

using testing::HasSubstr;

TEST_F(RecordCheckerTest, AcceptsCorrectRun) {
  EXPECT_EQ(record.writes.size(), 3);
  EXPECT_EQ(get_violation(), "");
}

TEST_F(RecordCheckerTest, RejectsMissingOrRepeatedRow) {
  record.writes.push_back(record.writes.back());
  EXPECT_THAT(get_violation(), HasSubstr("not a planned write"));
  record.writes.resize(2);
  EXPECT_THAT(get_violation(), HasSubstr("rows are missing"));
}

TEST_F(RecordCheckerTest, RejectsSuccessBeforePlacement) {
  record.writes[0].completion_time = record.writes[0].placement_time - 1ns;
  EXPECT_THAT(get_violation(), HasSubstr("succeeded before its delivery"));
}

TEST_F(RecordCheckerTest, RejectsSuccessAcrossReceiverCrash) {
  add_fault({"target=host", "host=0", "kind=crash", "at=2us", "duration=1us"});
  EXPECT_THAT(get_violation(), HasSubstr("its receiver crashed"));
}

TEST_F(RecordCheckerTest, RejectsDisorder) {
  record.writes[1].message = 3;
  EXPECT_THAT(get_violation(), HasSubstr("a gap or a duplicate"));
  record.writes[1].message = 2;
  record.writes[2].message = 1;
  EXPECT_THAT(get_violation(), HasSubstr("out of order"));
}

TEST_F(RecordCheckerTest, RejectsErrorsWithoutFault) {
  for (const std::string status :
       {"timeout", "invalid_key", "host_crashed", "flushed", "cancelled"}) {
    fail_last_write(status, 5100us);
    EXPECT_NE(get_violation(), "") << status;
  }
}

TEST_F(RecordCheckerTest, AcceptsTimeoutOnlyIfEveryPathStayedDown) {
  fail_last_write("timeout", 5100us);
  add_fault({"target=plane", "plane=0", "kind=down", "at=50us"});
  add_fault({"target=spine", "plane=1", "spine=0", "kind=down", "at=50us"});
  EXPECT_THAT(get_violation(), HasSubstr("its peer was reachable"));
  add_fault({"target=fabric-link", "plane=1", "leaf=0", "spine=1", "direction=up", "kind=down",
             "silent=true", "at=50us"});
  EXPECT_EQ(get_violation(), "");
  fail_last_write("timeout", 4900us);
  EXPECT_THAT(get_violation(), HasSubstr("timed out early"));
}

TEST_F(RecordCheckerTest, RejectsStallAfterFaultsStop) {
  add_fault({"target=plane", "plane=0", "kind=down", "duration=10ms"});
  record.writes.back().completion_time = 11ms;
  EXPECT_EQ(get_violation(), "");
  record.writes.back().completion_time = 20ms;
  EXPECT_THAT(get_violation(), HasSubstr("stalled"));
}

TEST_F(RecordCheckerTest, ReportsStuckRun) {
  add_fault({"target=host", "host=1", "kind=pause"});
  scenario.faults.back().kind = FaultKind::kPause;  // No file can give an endless one.
  EXPECT_THAT(check_scenario(scenario).violation.value_or(""), HasSubstr("cannot progress"));
}

}  // namespace
}  // namespace spray::fuzz
