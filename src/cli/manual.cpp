#include "cli/manual.hpp"

#include <fmt/core.h>

#include "cli/command.hpp"

namespace spray::cli {
namespace {

std::string escape_roff(std::string_view text) {
  std::string escaped = "\\&";
  for (const char character : text) {
    switch (character) {
      case '-':
        escaped += "\\-";
        break;
      case '\\':
        escaped += "\\e";
        break;
      case '\'':
        escaped += "\\(aq";
        break;
      case '\n':
        escaped += "\n\\&";
        break;
      default:
        escaped += character;
    }
  }
  return escaped;
}

std::string format_verbatim(std::string_view text) {
  return fmt::format(".PP\n.EX\n{}\n.EE\n", escape_roff(text));
}

}  // namespace

std::string format_manual_page(std::string_view version) {
  std::string page = fmt::format(
      ".TH SPRAY 1 \"\" \"spray {}\"\n.SH NAME\nspray \\- {}\n"
      ".SH SYNOPSIS\n\\fBspray\\fR \\fICOMMAND\\fR [\\fIOPTIONS\\fR]\n.SH COMMANDS\n",
      version, kProgramSummary);
  for (const auto& [description, command] : get_commands()) {
    page += fmt::format(".SS spray {}\n{}\n", description.name, escape_roff(description.summary));
    for (const Option& option : command->declare_options()) {
      page += fmt::format(".TP\n\\fB{}\\fR \\fI{}\\fR\n{}{}\n", escape_roff(option.name),
                          escape_roff(option.value_name), escape_roff(option.help),
                          option.is_required ? " (required)" : "");
    }
    page += format_verbatim(description.examples);
  }
  return fmt::format(
      "{}.SH EXIT STATUS\n{}.SH EXAMPLES\n{}.SH SEE ALSO\n"
      "The manual in share/doc/spray and the samples in share/spray/scenarios, under the\n"
      "installation prefix.\n",
      page, format_verbatim(kExitStatusHelp), format_verbatim(kProgramExamples));
}

}  // namespace spray::cli
