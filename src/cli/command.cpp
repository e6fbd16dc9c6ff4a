#include "cli/command.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <limits>

#include "base/error.hpp"
#include "scenario/quantity.hpp"
#include "scenario/text.hpp"

namespace spray::cli {
namespace {

std::vector<RegisteredCommand>& get_registry() {
  static std::vector<RegisteredCommand> registry;
  return registry;
}

struct OptionAssigner {
  const Option& option;
  const std::string& text;

  void operator()(std::string* target) const { *target = text; }
  void operator()(std::filesystem::path* target) const { *target = text; }
  void operator()(std::vector<std::string>* target) const { target->push_back(text); }

  template <typename Integer>
  void operator()(std::optional<Integer>* target) const {
    (*this)(&target->emplace());
  }

  template <typename Integer>
  void operator()(Integer* target) const {
    const auto max = std::min<std::uint64_t>(option.max, std::numeric_limits<Integer>::max());
    const std::optional<std::uint64_t> value = parse_decimal(text);
    if (!value || *value < option.min || *value > max) {
      throw_option_error(option.name, text,
                         fmt::format("expected an integer from {} to {}", option.min, max));
    }
    *target = static_cast<Integer>(*value);
  }
};

}  // namespace

void register_command(const CommandDescription& description, std::unique_ptr<Command> command) {
  std::vector<RegisteredCommand>& registry = get_registry();
  const auto successor = std::find_if(registry.begin(), registry.end(), [&](const auto& entry) {
    return entry.description.name > description.name;
  });
  registry.insert(successor, {description, std::move(command)});
}

const std::vector<RegisteredCommand>& get_commands() { return get_registry(); }

void throw_option_error(std::string_view option, std::string_view text, std::string_view problem) {
  throw InputError(fmt::format("{} {}: {}", option, quote_text(text), problem));
}

void assign_option(const Option& option, const std::string& text) {
  if (text.empty()) {
    throw InputError(fmt::format("{}: the value is empty", option.name));
  }
  std::visit(OptionAssigner{option, text}, option.target);
}

}  // namespace spray::cli
