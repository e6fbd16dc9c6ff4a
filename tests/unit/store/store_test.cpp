#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "base/error.hpp"
#include "scenario/parser.hpp"
#include "store/cut_rows.hpp"
#include "store/names.hpp"
#include "store/row_file.hpp"
#include "store/run_store.hpp"
#include "store/saved_scenario.hpp"
#include "support/temporary_directory.hpp"

namespace spray::store {
namespace {

Record make_record() {
  Record record;
  record.run_id = UINT64_MAX;
  record.scenario_checksum = 1;
  record.files = {{"a.csv", {{1, 2, true}, {3, UINT64_MAX}}}};
  record.injected_faults =
      parse_fault({"target=fabric-link", "kind=drop", "probability=0.1", "at=7us", "count=2"},
                  parse_scenario("fabric.hosts = 64"));
  record.is_served = true;
  record.tabulated_runs = {0, 5};
  return record;
}

// The text of make_record with `changes`, and a valid checksum.
std::string encode_changed_record(const nlohmann::json& changes) {
  auto document = nlohmann::json::parse(encode_record(make_record()));
  document.update(changes);
  document.erase("checksum");
  const std::string checksum = format_checksum(compute_fingerprint(document.dump()).checksum);
  document["checksum"] = checksum;
  return document.dump();
}

TEST(RecordTest, DecodesWhatItEncodes) {
  const Record record = make_record();

  EXPECT_EQ(decode_record(encode_record(record)), record);
  EXPECT_EQ(decode_fault(encode_fault(record.injected_faults[0])), record.injected_faults[0]);
  EXPECT_THROW(decode_fault("[1]"), RunError);
}

TEST(RecordTest, NoChangedBitGivesAnotherRecord) {
  const Record record = make_record();
  std::string text = encode_record(record);
  for (char& character : text) {
    character ^= 1;
    EXPECT_EQ(decode_record(text).value_or(record), record) << text;
    character ^= 1;
  }
}

TEST(RecordTest, IgnoresNewKeysAndRefusesALaterVersion) {
  EXPECT_EQ(decode_record(encode_changed_record({{"new_key", 1}})), make_record());
  EXPECT_THROW(decode_record(encode_changed_record({{"format_version", 3}})), InputError);
}

TEST(RecordTest, ListsNoFileOutsideItsDirectory) {
  const nlohmann::json file{{"name", "../a.csv"}, {"size", 1}, {"checksum", "2"}};

  const auto record = decode_record(encode_changed_record({{"files", {file}}}));

  EXPECT_THAT(record, testing::Optional(testing::Field(&Record::files, testing::IsEmpty())));
}

class DirectoryTest : public testing::Test {
 protected:
  test::TemporaryDirectory output;
  Directory directory{output.get_path(), kRunRecordName};
};

TEST_F(DirectoryTest, DeletesOnlyFilesThatMatchTheRecord) {
  const std::vector<OutputFile> files{{"same", "1"}, {"edited", "1"}, {"extended", "1"}};
  directory.stage_files(files);
  directory.install_files(files);
  output.write_file("edited", "2");
  output.write_file("extended", "12");
  output.write_file("unlisted", "1");

  directory.discard_files({{"same", "edited", "extended", "unlisted", "missing"}});

  EXPECT_THAT(list_directory(output.get_path()),
              testing::UnorderedElementsAre(kRunRecordName, "replaced-1"));
  EXPECT_THAT(list_directory(output.get_path() / "replaced-1"),
              testing::UnorderedElementsAre("edited", "extended", "unlisted"));
}

TEST_F(DirectoryTest, NeverReplacesAKeptFile) {
  for (const char* contents : {"1", "2"}) {
    output.write_file("notes", contents);
    directory.discard_file("notes");
  }

  EXPECT_EQ(output.read_file("replaced-1/notes"), "1");
  EXPECT_EQ(output.read_file("replaced-2/notes"), "2");
}

TEST_F(DirectoryTest, RecordedRowsIdentifyAGrowingFileButItsHeaderDoesNot) {
  const auto is_recorded = [&] {
    return matches_record(directory.get_path(), "rows", directory.get_record());
  };
  RowFile file(directory, "rows", "header\n");
  file.write_header();
  file.record_committed_rows();
  EXPECT_TRUE(is_recorded());
  file.append_rows("1\n");
  EXPECT_FALSE(is_recorded());

  file.commit_rows();
  file.record_committed_rows();
  file.append_rows("uncommitted\n");
  EXPECT_TRUE(is_recorded());

  file.finish_file("provisional\n");
  EXPECT_TRUE(is_recorded());
  output.write_file("rows", "header\n1\nprovisional\nnote\n");
  EXPECT_FALSE(is_recorded());
}

TEST_F(DirectoryTest, ACheckpointKeepsBytesThatAnotherProgramHasAppended) {
  RowFile file(directory, "rows", "header\n");
  file.write_header();
  output.write_file("rows", "header\nnote\n");

  EXPECT_THROW(file.sync_committed_rows(), RunError);
  EXPECT_EQ(output.read_file("rows"), "header\nnote\n");
}

TEST_F(DirectoryTest, AFullCopyOfTheCutRowsReplacesAPartialOne) {
  directory.get_record().files["rows"] = {{2, compute_fingerprint("1\n").checksum, true}};
  output.write_file("rows", "1\n2\n3\n");
  output.write_file(".spray-cut-1-2-rows", "2");

  save_cut_rows(directory, "rows", /*continues_file=*/true);
  save_cut_rows(directory, "rows", /*continues_file=*/true);

  EXPECT_THAT(list_directory(output.get_path()),
              testing::UnorderedElementsAre("rows", ".spray-cut-1-2-rows"));
  EXPECT_EQ(output.read_file(".spray-cut-1-2-rows"), "2\n3\n");
}

// A parser that is quadratic in the objects needs a quarter of an hour.
TEST(RecordTest, AnArrayOfAMillionOfObjectsIsParsed) {
  std::string text = R"({"files":[{})";
  for (int count = 0; count < 1'000'000; ++count) {
    text += ",{}";
  }

  EXPECT_EQ(decode_record(text + "]}"), std::nullopt);
}

TEST(ScenarioChecksumTest, ItCoversTheFaultsOfAControlRun) {
  Scenario first = parse_scenario("fabric.hosts = 4");
  Scenario second = first;
  first.control_faults = parse_fault({"target=plane", "kind=down", "at=7us"}, first);
  second.control_faults = parse_fault({"target=plane", "kind=down", "at=8us"}, second);

  EXPECT_NE(compute_scenario_checksum(first), compute_scenario_checksum(second));
}

class OtherBuildTest : public testing::Test {
 protected:
  // Leaves the run of a build whose text of the same scenario differs from this build's.
  void SetUp() override {
    const auto format_other_text = [](const Scenario& value) {
      std::string text = format_scenario(value);
      const std::string_view key = "hosts = 4";
      return text.replace(text.find(key), key.size(), "hosts = 0x4");
    };
    RunStore run(scenario, output.get_path(), {});
    run.prepare_files();
    run.save_injected_faults(parse_fault({"target=plane", "kind=down", "at=7us"}, scenario));
    expected_scenario = run.get_scenario();
    Directory& directory = *run.get_directory();
    directory.get_record().scenario_checksum =
        compute_fingerprint(format_other_text(scenario)).checksum;
    const std::vector<OutputFile> files{
        {kResolvedScenarioName, format_other_text(expected_scenario)}};
    directory.stage_files(files);
    directory.install_files(files);
    directory.save_record();
  }

  test::TemporaryDirectory output;
  Scenario scenario = parse_scenario("fabric.hosts = 4");
  Scenario expected_scenario;
};

TEST_F(OtherBuildTest, ItsRunResumesWithOrWithoutTheInjectedFaults) {
  for (const Scenario& input : {scenario, expected_scenario}) {
    const RunStore run(input, output.get_path(), {OpenMode::kResume});

    EXPECT_EQ(run.get_scenario(), expected_scenario);
    EXPECT_EQ(run.get_initial_scenario(), scenario);
  }
}

TEST_F(OtherBuildTest, AnotherScenarioIsRefused) {
  ++scenario.seed;

  EXPECT_THROW(RunStore(scenario, output.get_path(), {OpenMode::kResume}), InputError);
}

}  // namespace
}  // namespace spray::store
