#include "unit/scenario/scenario_testing.hpp"

namespace spray::test {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

std::string capture_text_error(std::string_view text) {
  return capture_input_error([&] { parse_scenario(text, {}, "job.toml"); });
}

TEST(ParserTest, FillsInDefaults) {
  const Scenario scenario =
      parse_with_overrides({"fabric.nics_per_leaf=16", "fabric.port_buffer=1MB"});

  EXPECT_EQ(scenario.seed, 1);
  EXPECT_EQ(scenario.fabric.spine_count, 16);
  EXPECT_EQ(scenario.fabric.control_buffer_size, 1'000'000);
  EXPECT_EQ(scenario.transport, transport::TransportConfig{});
  EXPECT_EQ(scenario.job, JobConfig{});
  EXPECT_EQ(scenario.output, OutputConfig{});
  EXPECT_EQ(scenario.traffic.at(0).hosts, HostSet(0, 15));
}

TEST(ParserTest, AppliesOverridesOfEveryType) {
  const Scenario scenario = parse_with_overrides(
      {"seed=7", "job.payload=bytes", "fabric.trimming=false", "fabric.ecn=[0.1, 0.5]",
       "traffic.0.size=[1kB,2 MiB]", "traffic.hosts=2-9", "output.watch_nics=[5, 3, 5]",
       R"(fabric.link_delay="1.5us")", "output.writes=0.25"});

  EXPECT_EQ(scenario.seed, 7);
  EXPECT_EQ(scenario.job.payload, PayloadMode::kBytes);
  EXPECT_FALSE(scenario.fabric.trimming);
  EXPECT_EQ(scenario.fabric.ecn_max_share, 0.5);
  EXPECT_EQ(scenario.fabric.link_delay, 1500ns);
  EXPECT_EQ(scenario.traffic.at(0).min_size, 1000);
  EXPECT_EQ(scenario.traffic.at(0).max_size, 2 << 20);
  EXPECT_EQ(scenario.traffic.at(0).hosts, HostSet(2, 9));
  EXPECT_THAT(scenario.output.watched_nics, ElementsAre(3, 5));
  EXPECT_EQ(scenario.output.write_share, 0.25);
}

TEST(ParserTest, ARemovalNeedsAKnownKeyOrAnExistingTable) {
  EXPECT_EQ(parse_with_overrides({"fabric.planes=", "job.steps=", "output="}),
            parse_with_overrides({}));
  for (const char* assignment : {"traffic.0.strid=", "faults=", "job.step="}) {
    EXPECT_THAT(capture_input_error([&] { parse_with_overrides({assignment}); }),
                HasSubstr("unknown key"));
  }
  EXPECT_THAT(capture_input_error([] { parse_with_overrides({"traffic.1="}); }),
              HasSubstr("none has index 1"));
}

TEST(ParserTest, ANameStaysAsTyped) {
  for (const std::string name : {"3.10", "1e3", "0x10", "1_000", "2027-01-08"}) {
    const std::string second_block =
        "{pattern='ring', size=1, name='\u00e9', after=[" + name + "]}";
    const Scenario scenario =
        parse_with_overrides({"traffic.name=" + name, "traffic.1=" + second_block});
    EXPECT_EQ(scenario.traffic.at(0).name, name);
    EXPECT_EQ(parse_scenario(std::string(kBaseScenario) + "name = " + name + " # a\n",
                             {"traffic.1=" + second_block}),
              scenario);
  }
}

TEST(ParserTest, PeriodsInStringsAndCommentsHaveNoLimit) {
  const std::string periods(300, '.');
  std::vector<std::string> overrides;
  std::string names;
  for (int index = 0; index < 80; ++index) {
    const std::string name = "'model.layers." + std::to_string(index) + ".mlp.grad'";
    overrides.push_back("traffic." + std::to_string(index) +
                        "={pattern='ring', size=1, name=" + name + "}");
    names += name + ",";
  }
  overrides.push_back("traffic.80={pattern='ring', size=1, after=[" + names + "]}");
  const Scenario scenario = parse_scenario(std::string(kBaseScenario) + "#" + periods, overrides);
  EXPECT_EQ(write_and_reload(scenario), scenario);

  for (const char* text : {R"("\"")", R"('\')", R"("""a"""")", "'''\n#'''", R"("")"}) {
    EXPECT_THAT(
        capture_input_error([&] { parse_scenario("a = {b = " + (text + (", c" + periods)), {}); }),
        HasSubstr("more than 256 periods"))
        << text;
  }
}

TEST(ParserTest, OverridesAppendAndRemoveTables) {
  EXPECT_EQ(parse_with_overrides({"traffic.1.pattern=ring", "traffic.1.size=0"}).traffic.size(), 2);
  EXPECT_EQ(parse_with_overrides({"fault.0.target=plane", "fault.0.kind=down"}).faults.size(), 1);
  EXPECT_TRUE(parse_with_overrides({"traffic.0="}).traffic.empty());
  EXPECT_TRUE(parse_with_overrides({"traffic=[]"}).traffic.empty());
}

TEST(ParserTest, AcceptsFileAsSavedOnWindows) {
  const TemporaryDirectory directory;
  const auto path =
      directory.write_file("job.toml",
                           "\xEF\xBB\xBF[Fabric]\r\nHosts = \"16\"\r\n\r\n[traffic]\r\npattern = "
                           "'Ring'\r\nsize = '1 mib'");

  EXPECT_EQ(load_scenario(path), parse_with_overrides({}));
}

TEST(ParserTest, UnknownKeyNamesFileLineAndNearestKey) {
  EXPECT_EQ(capture_text_error("[fabric]\nplanes = 2\nhost = 4\n"),
            R"(job.toml:3: unknown key "host" in [fabric]; the nearest known key is "hosts")");
}

TEST(ParserTest, InvalidValueNamesFileLineAndValue) {
  EXPECT_THAT(capture_text_error("[fabric]\nhosts = 4\nlink_delay = '1 meter'\n"),
              HasSubstr(R"(job.toml:3: link_delay = "1 meter": expected a time)"));
}

TEST(ParserTest, RefusesMalformedDocuments) {
  EXPECT_THAT(capture_text_error("[fabric]\nhosts = 4\nlink_delay = 1us\n"),
              testing::AllOf(HasSubstr("job.toml:3: "), HasSubstr("link_delay = 1us")));
  EXPECT_THAT(capture_text_error(""), HasSubstr(R"(lacks the required key "fabric")"));
  EXPECT_THAT(capture_text_error("fabric = 3"), HasSubstr("expected a table"));
  EXPECT_THAT(capture_text_error("[fabric]\nhosts = 4\nHOSTS = 5"), HasSubstr("appears twice"));
  EXPECT_THAT(capture_text_error("version = 2\nfuture = 1"), HasSubstr("format version 1"));
  EXPECT_THAT(capture_text_error(std::string(100'000, '.')), HasSubstr("periods"));
  EXPECT_THAT(capture_input_error([] { load_scenario("missing.toml"); }),
              HasSubstr("missing.toml: cannot read file: No such file"));
}

TEST(ParserTest, RefusesInvalidValues) {
  const std::vector<std::pair<std::vector<std::string>, std::string>> cases{
      {{"fabric.hosts=0"}, "--set fabric.hosts=0: hosts = 0: expected an integer from 1"},
      {{"fabric.hosts=3000000"}, "from 1 to 2097152"},
      {{"fabric.hosts=1"}, "needs 2 hosts"},
      {{"fabric.hosts"}, "expected KEY=VALUE"},
      {{"fabric.hosts.count=1"}, "hosts is not a table"},
      {{"fabric.link_delay=0us"}, "from 1ns"},
      {{"fabric.link_rate=100GB/s"}, "expected a rate"},
      {{"fabric.port_buffer=4096"}, "one packet of 4160 bytes"},
      {{"fabric.ecn=[0.8,0.2]"}, "from 0.8 to 1"},
      {{"fabric.ecn=nan"}, "expected a number"},
      {{"job.steps=1000000", "job.step_period=1min"}, "to 2592ms"},
      {{"transport.path_label=ecmp"}, "expected one of source-route, entropy"},
      {{"traffic.2.size=1"}, "expected an index from 0 to 1"},
      {{"fault_process.per_hour=1"}, "the scenario has no [[fault_process]] block"},
      {{"traffic.0.size=65GiB"}, "to 64GiB"},
      {{"traffic.0.size=[0,1MB]"}, "1 byte or more"},
      {{"traffic.0.size="}, R"(lacks the required key "size")"},
      {{"traffic.0.hosts=0-16"}, R"(within "0-15")"},
      {{"traffic.0.skew=0.5"}, "does not apply to pattern ring"},
      {{"traffic.0.pattern=incast"}, "512 senders, but only 120 NICs"},
      {{"traffic.0.pattern=incast", "fabric.nic_ports=one-plane"}, "only 15 NICs"},
      {{"traffic.0.pattern=incast", "traffic.0.receiver=128"}, "from 0 to 127"},
      {{"output.watch_nics=[128]"}, "from 0 to 127"},
  };
  for (const auto& [overrides, expected_message] : cases) {
    EXPECT_THAT(capture_input_error([&] { parse_with_overrides(overrides); }),
                HasSubstr(expected_message));
  }
}

TEST(ParserTest, LimitsTrafficBlocksByFabricSize) {
  std::string text = "[fabric]\nhosts = 16384\n";
  for (int index = 0; index < 513; ++index) {
    text += "[[traffic]]\npattern = 'ring'\nsize = 1\n";
  }

  EXPECT_EQ(
      capture_text_error(text),
      "job.toml:1539: more than the limit of 512 [[traffic]] tables of this size; all together "
      "may have 67108864 NICs");
  EXPECT_NO_THROW(parse_scenario(text + "hosts = '0-1'", {"traffic.0.hosts=0-1"}));
}

TEST(WriterTest, SampleScenariosParseBackUnchanged) {
  std::size_t scenario_count = 0;
  for (const auto& entry :
       std::filesystem::directory_iterator(SPRAY_SOURCE_DIRECTORY "/scenarios")) {
    if (entry.path().extension() == ".toml") {
      const Scenario scenario = load_scenario(entry.path());
      EXPECT_EQ(write_and_reload(scenario), scenario) << entry.path();
      ++scenario_count;
    }
  }
  EXPECT_GE(scenario_count, 13);
}

TEST(WriterTest, EveryKeyParsesBackUnchanged) {
  const Scenario scenario = parse_scenario(R"(
seed = "18446744073709551615"
fabric = {hosts = 9, nics_per_host = 3, planes = 2, nic_ports = "one-plane", cabling = "rail-optimized", nics_per_leaf = 5, spines = 3, link_rate = "53.125Gbps", link_delay = "333.333ns", switch_latency = "7ps", port_buffer = 99999, control_buffer = "3kB", ecn = [1e-7, 1], trimming = false, signal_delay = "1min"}
transport = {path_label = "entropy", path_selection = "reps", congestion_control = "nscc", mtu = 1500, timeout = "2s", initial_sequence = 4294967295}
job = {steps = 3, step_period = "0us", payload = "bytes"}
output = {writes = false, bin = "1ms", watch_nics = [1, 26]}
traffic = [
  {pattern = "all-to-all", size = [1, "1GB"], hosts = "1-7", group_size = 3, placement = "strided", skew = 0.3, writes = 2, overlap = true, start = "1us", jitter = "2us"},
  {pattern = "ring", size = 0, rounds = 5},
  {pattern = "incast", size = 1, senders = 4, receiver = 2},
]
fault = [
  {target = "nic-link", kind = "flap", period = "9us", down_time = "1us", direction = "up", count = 2},
  {target = "nic", kind = "corrupt", probability = 0.1, at = "1us", duration = "2us"},
  {target = "leaf", kind = "duplicate", probability = 1, extra_delay = "3us", silent = true},
  {target = "spine", kind = "degrade", rate = "1Gbps"},
  {target = "plane", kind = "delay", extra_delay = "1ns"},
  {target = "host", kind = "pause"},
  {target = "spine", kind = "drain", at = "2s", notice = "5ms"},
]
)");

  EXPECT_EQ(scenario.faults.size(), 8);
  EXPECT_EQ(write_and_reload(scenario), scenario);
}

TEST(NonAsciiValueTest, MayBeUnquotedOnlyInAnOverride) {
  EXPECT_EQ(parse_scenario("fabric.hosts = 8", {"fabric.link_delay=2\u00b5s"}),
            parse_scenario("fabric.hosts = 8", {"fabric.link_delay=2us"}));
  for (const std::string character : {"\u00b5", "\u3001", "\ufe50"}) {
    EXPECT_THROW(parse_scenario("fabric.hosts = 8" + character), InputError);
  }
}

TEST(WriterTest, ANewDirectoryReplacesNoFile) {
  const TemporaryDirectory directory;
  for (const char* contents : {"first", "second"}) {
    save_to_new_directory({{"scenario.toml", contents}}, directory.get_path() / "seed-1");
  }

  EXPECT_EQ(directory.read_file("seed-1/scenario.toml"), "first");
  EXPECT_EQ(directory.read_file("seed-1-2/scenario.toml"), "second");
}

}  // namespace
}  // namespace spray::test
