#pragma once

#include <string>
#include <string_view>

namespace spray::cli {

inline constexpr std::string_view kProgramSummary =
    "Simulate a packet-spraying reliable transport on a multi-plane Clos fabric";

inline constexpr std::string_view kProgramExamples =
    "spray init my-job.toml\n"
    "spray check my-job.toml\n"
    "spray run my-job.toml --output results\n"
    "spray run --help";

inline constexpr std::string_view kExitStatusHelp =
    "0  every write succeeded\n"
    "1  the run finished and some write returned an error\n"
    "2  bad input\n"
    "3  the run could not finish, or a self-check failed";

// The roff source of spray(1), generated from the registered commands.
std::string format_manual_page(std::string_view version);

}  // namespace spray::cli
