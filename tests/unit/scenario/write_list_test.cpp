#include "scenario/limits.hpp"
#include "unit/scenario/scenario_testing.hpp"

namespace spray::test {
namespace {

using namespace std::chrono_literals;
using namespace std::string_literals;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::string_view kCleanList = "src,dst,bytes,start_ns\n0,9,1048576,0\n1200,3,4096,2.5\n";

TEST(WriteListTest, ReadsRowsInCanonicalOrder) {
  const Scenario scenario = load_list("src,dst,bytes,start_ns\n5,1,0,1.001\n2,3,1MiB,70\n", {});

  EXPECT_THAT(
      scenario.traffic.at(0).listed_writes,
      ElementsAre(ListedWrite{2, 3, 1 << 20, 70ns}, ListedWrite{5, 1, 0, Picoseconds{1001}}));
  EXPECT_EQ(write_and_reload(scenario), scenario);
}

TEST(WriteListTest, SavedVariantsEqualTheCleanFile) {
  const Scenario expected = load_list(kCleanList, {});
  std::string utf16 = "\xFF\xFE";
  for (const char character : kCleanList) {
    utf16 += {character, '\0'};
  }
  const std::vector<std::string> variants{
      utf16,
      "\xEF\xBB\xBFsrc,dst,bytes,start_ns\r\n0,9,1048576,0\r\n1200,3,4096,2.5",
      "src,dst,bytes,start_ns\r0,9,1048576,0\r1200,3,4096,2.5\r",
      "sep=;\nsrc;dst;bytes;start_ns\n0;9;1.048.576;0\n1.200;3;4096,00;2,5\n",
      "src;dst;bytes;start_ns\n0;9;1\u00a0048\u00a0576;0\n1 200;3;4'096;2,5\n",
      "\"a \"\"b\"\", c\";src;dst;bytes;start_ns\nx;0;9;1048576;0\ny;1200;3;4096;2,5\n",
      "START_NS\tBytes\tDst\tSrc\n2.5\t4096\t3\t1200\n0\t1048576\t9\t0\n",
      " src , dst , bytes , Start ns \n\n 0 , 9 , 1048576 , 0 \n,,,\n  \n1200,3,4096,2.5,\n\n",
      "# src  dst bytes start_ns\n0    9   1.048576e+06  0\n# next\n1200 3   4096.0  2.5\n",
      "Writes of step 4,,,\n\nsrc,dst,bytes,start_ns\n0,9,1048576,0\n1200,3,4096,2.5\n",
      R"(,"src","dst",note,"bytes","start_ns"
0,"0","9","two
lines, with ""quotes""","1,048,576","0"
1,"1,200",3,,"4,096",2.500
)"};
  for (const std::string& variant : variants) {
    EXPECT_EQ(load_list(variant, {}), expected) << variant;
  }
}

TEST(WriteListTest, RefusesBadRowsWithLineAndValue) {
  const std::string header = "src,dst,bytes,start_ns\n";
  const std::vector<std::pair<std::string, std::string>> cases{
      {header + "\n0,2048,1,0", R"(list.txt:3: dst = "2048": expected a NIC id from 0 to 2047)"},
      {header + "4,4,1,0", "list.txt:2: source and destination are both NIC 4"},
      {header + "0,1,-5,0", R"(bytes = "-5")"},
      {header + "0,1,65GiB,0", "at most 64GiB"},
      {header + "0,1,5,", R"(start_ns = "")"},
      {header + "0,1,5,1e13", "from 0 to 3600000000000"},
      {header + "0,1,5", "has 3 fields, but the header has 4"},
      {header + "0,1,4,096,0", "has 5 fields"},
      {header + "0,1,5,\"0\n", "no closing quote"},
      {header + "0,1,\"1,000\",0", "decimal mark or a thousands separator"},
      {"src;dst;bytes;start_ns\n0;1;5;1.500", "decimal mark or a thousands separator"},
      {"src,dst,bytes,start_us\n", "0 columns named start_ns"},
      {"src,dst,bytes,start_ns,SRC\n", "2 columns named src"},
      {"0,1,5,0\n" + header, "comes before the header"},
      {"Nodes 16\n", R"(set format = "htsim")"},
      {"PK\3\4\0"s, "NUL bytes"},
  };
  for (const auto& [contents, expected_message] : cases) {
    EXPECT_THAT(capture_input_error([&] { load_list(contents, {}); }), HasSubstr(expected_message));
  }
}

void expect_refusals(std::string_view expected_message,
                     std::initializer_list<std::string_view> files) {
  for (const std::string_view contents : files) {
    EXPECT_THAT(capture_input_error([&] { load_list(contents, {}); }),
                testing::ContainsRegex(std::string(expected_message)))
        << contents;
  }
}

TEST(WriteListTest, EachRowNeedsTheFieldCountOfTheHeader) {
  expect_refusals(
      "list.txt:[23]: row .* fields, but the header has .; give each row one field",
      {// Tabs that align the columns.
       "src\tdst\tbytes\t\tstart_ns\tid\n0\t9\t4096\t\t0\t1\n0\t9\t10485760\t0\t2\n",
       "operation\tid\tsrc\tdst\tbytes\tstart_ns\tnote\nsend\t\t7\t0\t9\t4096\t0\na\t8\t0\t9\t4\t0",
       "src\tdst\tbytes\tstart_ns\n0\t9\t4096\t\t0\n",
       // Unquoted thousands separators, also beside an empty or omitted cell.
       "src,dst,bytes,start_ns,note\n1,10,65,536,0,",
       "src,dst,bytes,start_ns,note\n1,10,65,536,0\n1,10,5,0",
       "src,dst,start_ns,bytes,note\n0,9,0,1,024 KiB,",
       "src,dst,bytes,start_ns,,\n1,9,65,536,0\n0,9,5,0,,",
       "src,dst,bytes,start_ns,note,\n1,9,65,536,0\n0,9,5,0,,",
       "src,dst,bytes,start_ns,job,note\n1,9,65,536,0\n0,9,5,0,7,first",
       // An index that the header omits.
       "src,dst,bytes,start_ns,note\n0,8,17,65536,0,"});
  expect_refusals("list.txt:2: row .* has a number after the header's last name",
                  {"src,dst,bytes,start_ns,\n1,10,65,536,0"});
  expect_refusals("list.txt:2: row .* has 5 fields, but the header has 4; remove any index",
                  {"src dst start_ns bytes\n0 9 0 64 MiB", "src dst bytes start_ns\n0 9 65 536 0",
                   "   src  dst  bytes  start_ns\n0    8   17  65536         0"});
}

TEST(WriteListTest, ReadsRowsWithTheFieldCountOfTheHeaderAsWritten) {
  for (const std::string_view contents :
       {"src\tdst\tclass\tbytes\tstart_ns\tid\n0\t9\t\t1048576\t0\t1\n1200\t3\t2\t4096\t2.5\t\n",
        "src\t\tdst\t\tbytes\t\tstart_ns\n0\t\t9\t\t1048576\t\t0\n1200\t\t3\t\t4096\t\t2.5\t\n",
        "\tsrc\tdst\tbytes\tstart_ns\tid\n0\t0\t9\t1048576\t0\t\n1\t1200\t3\t4096\t2.5\t7\n",
        "src\tdst\tbytes\t\tstart_ns\n0\t9\t1048576\t7\t0\n1200\t3\t4096\t8\t2.5\n",
        "src,dst,bytes,start_ns,note\n0,9,1048576,0,2.5\n1200,3,4096,2.5,warmup",
        "src,dst,bytes,start_ns,,\n0,9,1048576,0,remark,\n1200,3,4096,2.5",
        " src dst start_ns bytes \n0 9 0 \"1 MiB\" \n  1200   3 2.5 4096B"}) {
    EXPECT_EQ(load_list(contents, {}), load_list(kCleanList, {})) << contents;
  }
}

TEST(WriteListTest, RefusesASplitNumberWhoseGroupHasALeadingZero) {
  expect_refusals(
      R"re(list.txt:[23]: bytes = "(131,072|1,048|1,024 KiB)": .* thousands separator)re",
      {"src,dst,bytes,start_ns,note\n1,9,131,072,0",
       "src,dst,bytes,start_ns,note\n1,9,4096,0,first\n001,009,131,072,0",
       "src,dst,bytes,start_ns,job,note\n1,9,1,048,576,0", "src,dst,bytes,start_ns\n1,9,131,072",
       "src,dst,start_ns,bytes,note\n1,9,0,1,024 KiB"});
  expect_refusals(R"re(list.txt:2: (start_ns|src) = "1,0.*": .* thousands separator)re",
                  {"src,dst,bytes,start_ns,note\n1,9,4096,1,000.5",
                   "src,dst,bytes,start_ns,note\n1,024,9,4096,0"});
}

TEST(WriteListTest, ReadsColumnsThatArePaddedWithZeros) {
  const Scenario expected = load_list("src,dst,bytes,start_ns\n100,9,512,72\n101,3,4096,5", {});
  for (const std::string_view contents :
       {"src,dst,bytes,start_ns\n100,009,512,72\n101,003,4096,5",
        "src,dst,bytes,start_ns\n0100,0009,512,0072\n0101,0003,4096,0005",
        "src,dst,bytes,start_ns\n100,9,512,072\n101,3,4096,005",
        "row,dst,src,bytes,start_ns,flow_id\n1,009,100,512,72,001\n2,003,101,4096,5,002",
        "src,dst,start_ns,bytes,job\n100,9,72,512,007\n101,3,5,4096,007",
        "src;dst;start_ns;bytes;job\n100;9;072;512;007\n101;3;005;4096;"}) {
    EXPECT_EQ(load_list(contents, {}), expected) << contents;
  }
}

TEST(ListIndexTest, AListBetweenSpacesHasOnlyTheFourColumns) {
  expect_refusals(
      "list.txt:1: header .* but a list between spaces has only .* separate the fields with commas",
      {// An index and empty cells, as pandas writes them.
       "src dst bytes start_ns note\n0 8 17 65536 0 \n",
       "   src  dst  bytes  start_ns note tag\n0    8   17  65536         0         \n",
       " src dst bytes start_ns note\n0 8 17 65536 0 \n1 9 33 4096 2500 \n",
       "\"\" SRC dst bytes start-ns note\r\n0 8 17 65536 0 \"\"\r\n",
       // Values with a space.
       "src dst start_ns bytes note\n0 9 0 64 MiB", "src dst bytes note start_ns\n0 9 65 536 0"});
}

TEST(WriteListTest, ReadsMarksInSizesAsTheFileUsesThem) {
  const std::vector<std::pair<std::string, std::uint64_t>> cases{
      {"src,dst,bytes,start_ns\n0,1,1.500 kB,0", 1500},
      {"src,dst,bytes,start_ns\n0,1,\"1,024 B\",0", 1024},
      {"src,dst,bytes,start_ns\n0,1,\"1,024.5 kB\",0", 1'024'500},
      {"src,dst,bytes,start_ns\n0,1,\"1,048,576kB\",0", 1'048'576'000},
      {"src,dst,bytes,start_ns\n0,1,512.000,0.000", 512},
      {"src;dst;bytes;start_ns\n0;1;1 024\u00a0kB;0", 1'024'000},
      {"src;dst;bytes;start_ns\n0;1;1,5 MB;0", 1'500'000},
      {"src;dst;bytes;start_ns\n0;1;4.096;0", 4096},
      {"src;dst;bytes;start_ns\n0;1;4,096;2.5", 4096},
      {"src\tdst\tbytes\tstart_ns\n0\t1\t4,096\t0", 4096},
      {"src\tdst\tbytes\tstart_ns\n0\t1\t4.096\t2,5", 4096},
  };
  for (const auto& [contents, expected_size] : cases) {
    EXPECT_EQ(load_list(contents, {}).traffic.at(0).listed_writes.at(0).size, expected_size)
        << contents;
  }
}

TEST(WriteListTest, RefusesSizesWithTwoReadings) {
  for (const char* contents : {
           "src,dst,bytes,start_ns\n0,1,\"1,024 kB\",0",
           "src,dst,bytes,start_ns\n0,1,\"+2,000KiB\",0",
           "src,dst,bytes,start_ns\n0,1,341.333,0",
           "src,dst,bytes,start_ns\n0,1,512.000,0\n0,2,1.048.576,0",
           "src,dst,bytes,start_ns\n0,1,\"341,333\",\"0,000\"",
           "src;dst;bytes;start_ns\n0;1;1.500 kB;0",
           "src;dst;bytes;start_ns\n0;1;341,333;0",
           "src;dst;bytes;start_ns\n0;1;341.333;0\n0;2;4096.000;0",
           "src dst bytes start_ns\n0 1 341.333 0",
       }) {
    EXPECT_THAT(capture_input_error([&] { load_list(contents, {}); }),
                HasSubstr("list.txt:2: bytes = "))
        << contents;
  }
}

TEST(WriteListTest, DropsNoRowAsAComment) {
  EXPECT_EQ(load_list("label,src,dst,bytes,start_ns\n\"#N/A\",0,9,1048576,0\n# a,0,1,5,0\n#note\n"
                      "b,1200,3,4096,2.5\n#Total,,,4096,0",
                      {}),
            load_list(std::string(kCleanList) + "#0,1,5,0\n#src,dst,bytes,start_ns\n", {}));
  expect_refusals(
      "list.txt:2: line .* may be a comment or a row",
      {"label,src,dst,bytes,start_ns\n#7,0,1,5,0", "label,src,dst,bytes,start_ns\n#N/A,0,1,5,0",
       "label,src,dst,bytes,start_ns\n#7,0,1,#N/A,0", "src,dst,bytes,start_ns\n#REF!,1,5,0",
       "src,dst,bytes,start_ns\n#\u041d/\u0414,#\u041d/\u0414,100,0",
       "src,dst,bytes,start_ns\n#NB,#NB,#NB,#NB", "src,dst,bytes,start_ns\n#N/A,1,5,"});
}

TEST(WriteListTest, AStrayQuoteHidesNoRow) {
  for (const char* contents : {
           "src,dst,bytes,start_ns,note\n0,1,5,0,\"hot\" flow\n0,2,5,0,\n0,3,5,0,the \"cold\"",
           "a,src,dst,bytes,start_ns,b\n\"c, d\",0,1,5,0,\"hot\" flow\ne,0,2,5,0,the \"cold\"",
           "note\tsrc\tdst\tbytes\tstart_ns\n\"\t0\t1\t5\t0\n\"\t0\t2\t5\t0",
       }) {
    EXPECT_THAT(capture_input_error([&] { load_list(contents, {}); }),
                HasSubstr("list.txt:2: a quote in this row is still open"));
  }
  EXPECT_EQ(
      load_list("a,src,dst,bytes,start_ns\n\"b\nc\",0,9,1048576,0\n5\" d,1200,3,4096,2.5", {}),
      load_list(kCleanList, {}));
}

TEST(WriteListTest, DropsNoRowAsATitle) {
  for (const std::string& contents :
       {"Title\nallreduce,0,9,100,0\nname,src,dst,bytes,start_ns\nring,2,9,300,0"s,
        "Title\n0,9,100,2.5\n" + std::string(kCleanList),
        "#0,9,5,0\n0,9,1KiB,0\n" + std::string(kCleanList)}) {
    EXPECT_THAT(capture_input_error([&] { load_list(contents, {}); }),
                testing::ContainsRegex("list.txt:2: row .* comes before the header"));
  }
}

TEST(WriteListTest, ATitleMayNameColumns) {
  for (const std::string title :
       {"# src and dst are NIC ids\n", "Traffic from src to dst\nof 2 steps\n",
        "# src,dst,bytes,start_ns\n# 1 2 3 4\n\n", "Columns: src dst bytes start_ns\n",
        "src dst pairs\n2027-01-08 12:00\n", "Traffic from src to dst\n128 hosts, 8 planes\n"}) {
    EXPECT_EQ(load_list(title + std::string(kCleanList), {}), load_list(kCleanList, {})) << title;
  }
  // The row above the second header must not be dropped as a title.
  expect_refusals("list.txt:2: row .* comes before the header",
                  {"src,dst,size,start_ns\n0,9,1MiB,0\n" + std::string(kCleanList),
                   "src,dst,bytes\n0,9,4KiB\n" + std::string(kCleanList),
                   // Its own header has other columns, or another separator.
                   "job,src,dst\na,1,9\n" + std::string(kCleanList),
                   "job;dst;src;size\na;9;0;4KiB\n" + std::string(kCleanList),
                   "src,dst,bytes\n0;9;4KiB\n" + std::string(kCleanList),
                   "job src dst size\na 1 9 5\n" + std::string(kCleanList)});
}

TEST(WriteListTest, RefusesRowAcrossPlanes) {
  EXPECT_THAT(capture_input_error([] { load_list(kCleanList, {"fabric.nic_ports=one-plane"}); }),
              HasSubstr("list.txt:2: NICs 0 and 9 are in different planes"));
}

TEST(WriteListTest, RefusesMissingOrOversizedFile) {
  const TemporaryDirectory directory;
  const auto path = directory.get_path() / "writes.csv";
  const auto load = [&] { load_list("", {"traffic.file=" + path.string()}); };
  EXPECT_THAT(capture_input_error(load), HasSubstr("writes.csv: cannot read file"));

  std::filesystem::resize_file(directory.write_file("writes.csv", ""), kMaxListFileSize + 1);
  EXPECT_THAT(capture_input_error(load), HasSubstr("above the limit of 2048 MiB"));
}

}  // namespace
}  // namespace spray::test
