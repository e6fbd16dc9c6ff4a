#include "cluster/sweep/stored_table.hpp"

#include <algorithm>
#include <optional>
#include <set>
#include <utility>

#include "scenario/text.hpp"

namespace spray::sweep {
namespace {

constexpr std::string_view kDigits = "0123456789";
constexpr std::string_view kAlphanumerics = "abcdefghijklmnopqrstuvwxyz0123456789";
constexpr std::size_t kNotFound = std::string_view::npos;

// Whether the letters and digits of `line` start with `prefix`.
bool has_alphanumeric_prefix(std::string_view line, std::string_view prefix) {
  for (const char character : prefix) {
    const std::size_t index = line.find_first_of(kAlphanumerics);
    if (index == kNotFound || line[index] != character) {
      return false;
    }
    line.remove_prefix(index + 1);
  }
  return true;
}

// The text between the columns "seed" and "status", if `line` is the header.
std::optional<std::string_view> find_header_separator(std::string_view line) {
  constexpr std::string_view kSeedName = "seed";
  for (std::size_t index = line.find(kSeedName); index != kNotFound; index = line.find(kSeedName)) {
    line.remove_prefix(index + kSeedName.size());
    const std::size_t size = line.find_first_of(kAlphanumerics);
    if (has_alphanumeric_prefix(line, "statusslowestns") &&
        line.substr(size).starts_with("status")) {
      return line.substr(0, size);
    }
  }
  return std::nullopt;
}

// Empty if `line` names no run. The name is found first, since it may contain a separator.
std::vector<std::string> split_row(std::string_view line, std::string_view separators) {
  constexpr std::string_view kPrefix = "run-";
  for (std::size_t index = line.find(kPrefix); index != kNotFound; index = line.find(kPrefix)) {
    line.remove_prefix(index + kPrefix.size());
    if (const auto number = line.substr(0, line.find_first_not_of(kDigits)); !number.empty()) {
      std::vector<std::string> cells{std::string(kPrefix).append(number)};
      for (const std::string_view cell : split_tokens(line.substr(number.size()), separators)) {
        cells.emplace_back(cell);
      }
      return cells;
    }
  }
  return {};
}

// A swept value or a note can read as a status too, so the status of a result takes precedence.
RowStatus find_row_status(const std::vector<std::string>& cells) {
  const auto starts_result = [](const std::string& cell, const std::string& next_cell) {
    return (cell == "ok" || cell == "writes_failed") && kDigits.find(next_cell[0]) != kNotFound;
  };
  if (std::ranges::adjacent_find(cells, starts_result) != cells.end()) {
    return RowStatus::kFinished;
  }
  return std::ranges::find(cells, "unfinished") != cells.end() ? RowStatus::kUnfinished
                                                               : RowStatus::kUnknown;
}

}  // namespace

StoredTable parse_stored_table(std::string text, std::string_view extra_separators) {
  std::erase(text, '\0');
  text = convert_to_lowercase(text);
  const std::vector<std::string_view> lines = split_tokens(text, "\r\n");
  StoredTable table;
  table.separators.append(",;\"\t ").append(extra_separators);
  for (const std::string_view line : lines) {
    if (const auto separator = find_header_separator(line)) {
      table.separators += *separator;
      const auto cells =
          split_tokens(line.substr(std::min(line.find("run"), line.size())), table.separators);
      table.header.assign(std::ranges::find(cells, "run"), cells.end());
      break;
    }
  }
  std::set<std::string> names_with_status;
  for (const std::string_view line : lines) {
    if (std::vector<std::string> cells = split_row(line, table.separators); !cells.empty()) {
      const RowStatus status = find_row_status(cells);
      if (status != RowStatus::kUnknown) {
        names_with_status.insert(cells.front());
      }
      table.rows.push_back({std::move(cells), status});
    }
  }
  std::erase_if(table.rows, [&](const StoredRow& row) {
    return row.status == RowStatus::kUnknown && names_with_status.contains(row.cells.front());
  });
  return table;
}

}  // namespace spray::sweep
