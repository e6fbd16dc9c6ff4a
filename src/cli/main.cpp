#include <fcntl.h>
#include <unistd.h>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <cerrno>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <exception>
#include <iostream>
#include <sstream>

#include "base/error.hpp"
#include "base/machine.hpp"
#include "base/terminal.hpp"
#include "base/timing_trace.hpp"
#include "cli/command.hpp"
#include "cli/manual.hpp"
#include "scenario/text.hpp"

namespace spray::cli {
namespace {

std::string format_help_section(std::string_view title, std::string_view text) {
  std::string section = std::string(title) + ":";
  while (!text.empty()) {
    section.append("\n  ").append(pop_line(text));
  }
  return section;
}

void add_option(CLI::App& parser, const Option& option) {
  const std::string name(option.name);
  const std::string help(option.help);
  if (bool* const* flag = std::get_if<bool*>(&option.target)) {
    parser.add_flag_callback(
        name, [target = *flag] { *target = true; }, help);
    return;
  }
  const auto assign_values = [option](const CLI::results_t& values) {
    for (const std::string& value : values) {
      assign_option(option, value);
    }
    return true;
  };
  CLI::Option* added = parser.add_option(name, CLI::callback_t(assign_values), help);
  added->type_name(std::string(option.value_name))->required(option.is_required);
  if (std::holds_alternative<std::vector<std::string>*>(option.target)) {
    added->take_all();
    if (added->get_positional()) {
      added->expected(1, -1)->allow_extra_args();
    }
  }
}

ExitStatus execute_command_line(int argument_count, char** arguments) {
  CLI::App parser(std::string(kProgramSummary), "spray");
  parser.require_subcommand(0, 1);
  parser.get_formatter()->column_width(32);
  for (const auto& [description, command] : get_commands()) {
    CLI::App* subcommand =
        parser.add_subcommand(std::string(description.name), std::string(description.summary));
    subcommand->footer(format_help_section("Examples", description.examples));
    for (const Option& option : command->declare_options()) {
      add_option(*subcommand, option);
    }
  }
  parser.set_version_flag("--version", "spray " SPRAY_VERSION, "Print the version and exit");
  parser.add_flag_callback(
      "--man-page", [] { throw CLI::CallForVersion(format_manual_page(SPRAY_VERSION), 0); },
      "Print the manual page as roff and exit");
  parser.footer(format_help_section("Examples", kProgramExamples) + "\n\n" +
                format_help_section("Exit status", kExitStatusHelp));
  try {
    parser.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    std::ostringstream message;
    const int status = parser.exit(error, std::cout, message);
    write_standard_error(message.str());
    return status == 0 ? ExitStatus::kSuccess : ExitStatus::kBadInput;
  }
  for (const auto& [description, command] : get_commands()) {
    if (parser.got_subcommand(std::string(description.name))) {
      return command->execute();
    }
  }
  std::cerr << parser.help();
  return ExitStatus::kBadInput;
}

// Otherwise the next files that the program opens would receive its messages.
void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0) {
      open("/dev/null", O_RDWR);  // It takes the lowest free descriptor.
    }
  }
}

int report_failure(std::string_view message, ExitStatus status) {
  print_error("spray: {}\n", message);
  return static_cast<int>(status);
}

// Whether std::terminate was called because the system has refused memory or a thread.
bool is_resource_failure() {
  if (!std::current_exception()) {
    return errno == ENOMEM;  // The exception itself could not be allocated.
  }
  try {
    throw;
  } catch (const std::exception& error) {
    return is_resource_error(error);
  } catch (...) {
    return false;
  }
}

// An allocation can fail in any thread, destructor or static initializer. The files are then as
// after a crash.
[[gnu::constructor(101)]] void install_terminate_handler() {
  static const std::terminate_handler kDefaultHandler = std::get_terminate();
  std::set_terminate([] {
    if (is_resource_failure()) {
      std::fputs("spray: out of memory or threads\n", stderr);
      std::_Exit(static_cast<int>(ExitStatus::kRunFailed));
    }
    kDefaultHandler();
  });
}

}  // namespace
}  // namespace spray::cli

int main(int argument_count, char** arguments) {
  using spray::cli::ExitStatus;
  using spray::cli::report_failure;
  spray::cli::reserve_standard_descriptors();
  std::signal(SIGXFSZ, SIG_IGN);  // A write beyond RLIMIT_FSIZE then fails with EFBIG.
  std::signal(SIGPIPE, SIG_IGN);  // A command must outlive the reader of its output.
  spray::restart_with_huge_pages(arguments);
  try {
    const spray::TimingTrace timing_trace;
    const ExitStatus status = spray::cli::execute_command_line(argument_count, arguments);
    spray::flush_standard_output();
    return static_cast<int>(status);
  } catch (const spray::InputError& error) {
    return report_failure(error.what(), ExitStatus::kBadInput);
  } catch (const std::bad_alloc&) {
    return report_failure("out of memory", ExitStatus::kRunFailed);
  } catch (const std::exception& error) {
    return report_failure(error.what(), ExitStatus::kRunFailed);
  }
}
