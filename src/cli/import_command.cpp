#include <fmt/core.h>

#include <system_error>

#include "base/error.hpp"
#include "base/fabric_config.hpp"
#include "base/files.hpp"
#include "cli/command.hpp"
#include "scenario/aicb/converter.hpp"
#include "scenario/limits.hpp"
#include "scenario/text.hpp"

namespace spray::cli {
namespace {

class ImportCommand : public Command {
 public:
  std::vector<Option> declare_options() override {
    return {{.name = "FORMAT",
             .target = &format_,
             .help = "aicb: a SimAI/AICB workload",
             .is_required = true},
            {.name = "FILE", .target = &input_path_, .help = "Workload file", .is_required = true},
            {.name = "--output",
             .target = &output_path_,
             .value_name = "SCENARIO",
             .help = "Scenario file to create",
             .is_required = true},
            {.name = "--overwrite",
             .target = &overwrites_,
             .help = "Replace an existing scenario file"},
            {.name = "--gpus",
             .target = &options_.gpu_count,
             .value_name = "N",
             .help = "GPU count, if the file has none",
             .min = 1,
             .max = kMaxNicCount},
            {.name = "--gpus-per-host",
             .target = &options_.gpus_per_host,
             .value_name = "N",
             .help = "GPUs of a host, each with one NIC (default: 8)",
             .min = 1,
             .max = kMaxNicsPerHost},
            {.name = "--intra-host-rate",
             .target = &intra_host_rate_,
             .value_name = "RATE",
             .help = "Each GPU's rate inside its host, such as 2400Gbps (default: unlimited)"},
            {.name = "--rows",
             .target = &rows_,
             .value_name = "FIRST-LAST",
             .help = "Import only these layer rows, counted from 1"}};
  }

  ExitStatus execute() override {
    parse_options();
    const aicb::ImportResult result = aicb::convert_workload(
        aicb::parse_workload(read_text_file(input_path_, aicb::kMaxWorkloadFileSize),
                             input_path_.string()),
        options_);
    if (std::error_code error; std::filesystem::equivalent(input_path_, output_path_, error)) {
      throw_option_error("--output", output_path_.string(), "it is the workload file");
    }
    try {
      if (overwrites_) {
        replace_file(resolve_replaceable_file(output_path_), result.scenario_text);
      } else {
        create_file(output_path_, result.scenario_text);
      }
    } catch (const std::system_error& error) {
      throw InputError(fmt::format(
          "{}{}", error.what(),
          error.code() == std::errc::file_exists ? "; pass --overwrite to replace it" : ""));
    }
    fmt::print(
        "Wrote {}\nGPUs                       {}\nhosts                      {}\ntraffic blocks    "
        "         {}\ncollectives inside a host  {}\n",
        output_path_.string(), result.gpu_count, result.host_count, result.block_count,
        result.intra_host_count);
    if (result.block_count == 0) {
      fmt::print(stderr,
                 "warning: no collective leaves its host, so the scenario has no traffic; a "
                 "lower --gpus-per-host puts them on the fabric\n");
    }
    return ExitStatus::kSuccess;
  }

 private:
  void parse_options() {
    if (convert_to_lowercase(format_) != "aicb") {
      throw_option_error("FORMAT", format_, "expected aicb");
    }
    if (!intra_host_rate_.empty()) {
      options_.intra_host_rate =
          parse_option_value("--intra-host-rate", intra_host_rate_, parse_rate);
      if (options_.intra_host_rate == 0U) {
        throw_option_error("--intra-host-rate", intra_host_rate_, "expected a rate above 0");
      }
    }
    if (!rows_.empty()) {
      const std::optional<IntegerRange> rows = parse_integer_range(rows_);
      if (!rows) {
        throw_option_error("--rows", rows_, "expected an inclusive range such as 3-40");
      }
      options_.rows = *rows;
    }
  }

  std::string format_;
  std::filesystem::path input_path_;
  std::filesystem::path output_path_;
  bool overwrites_ = false;
  std::string intra_host_rate_;
  std::string rows_;
  aicb::ImportOptions options_;
};

const CommandRegistration<ImportCommand> kImportRegistration{
    {.name = "import",
     .summary = "Convert a SimAI/AICB training workload to a scenario",
     .examples = "spray import aicb gpt-13b.txt --gpus 128 --output gpt-13b.toml"}};

}  // namespace
}  // namespace spray::cli
