#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/error.hpp"

// A subcommand is one file, <name>_command.cpp, with a Command and its registration:
//
//   const CommandRegistration<InitCommand> kInitRegistration{{.name = "init", ...}};
namespace spray::cli {

enum class ExitStatus : std::uint8_t { kSuccess, kWriteFailed, kBadInput, kRunFailed };

struct Option {
  // "--threads", or "SCENARIO" for a positional argument.
  std::string_view name;
  // A bool is a flag and a vector is repeatable. The target keeps its value if the option is
  // absent.
  std::variant<bool*, std::string*, std::filesystem::path*, std::uint32_t*, std::uint64_t*,
               std::optional<std::uint32_t>*, std::optional<std::uint64_t>*,
               std::vector<std::string>*>
      target;
  std::string_view value_name{};
  std::string_view help{};
  bool is_required = false;
  std::uint64_t min = 0;  // Inclusive bounds of an integer.
  std::uint64_t max = UINT64_MAX;
};

class Command {
 public:
  virtual ~Command() = default;

  // The targets are members of this command.
  virtual std::vector<Option> declare_options() = 0;

  // An InputError ends the program with kBadInput, and any other exception with kRunFailed.
  virtual ExitStatus execute() = 0;
};

struct CommandDescription {
  std::string_view name;
  std::string_view summary;
  std::string_view examples{};  // One command line on each line.
};

struct RegisteredCommand {
  CommandDescription description;
  std::unique_ptr<Command> command;
};

void register_command(const CommandDescription& description, std::unique_ptr<Command> command);

// Sorted by name.
const std::vector<RegisteredCommand>& get_commands();

template <typename CommandType>
struct CommandRegistration {
  explicit CommandRegistration(const CommandDescription& description) {
    register_command(description, std::make_unique<CommandType>());
  }
};

// Stores `text` in the target of `option`, which is not a flag. Throws InputError.
void assign_option(const Option& option, const std::string& text);

[[noreturn]] void throw_option_error(std::string_view option, std::string_view text,
                                     std::string_view problem);

// Returns `parse(text)`. An InputError from it gets the names of `option` and `text`.
template <typename Parser>
auto parse_option_value(std::string_view option, std::string_view text, Parser parse) {
  try {
    return parse(text);
  } catch (const InputError& error) {
    throw_option_error(option, text, error.what());
  }
}

}  // namespace spray::cli
