#include "scenario/chakra/process_groups.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/error.hpp"
#include "base/fabric_config.hpp"
#include "scenario/limits.hpp"
#include "scenario/text.hpp"

namespace spray::chakra {
namespace {

using Json = nlohmann::json;

Json parse_json(std::string_view text) {
  try {
    return Json::parse(text, nullptr, /*allow_exceptions=*/true, /*ignore_comments=*/true);
  } catch (const Json::exception& error) {
    throw InputError(error.what());
  }
}

ProcessGroup parse_group(std::string_view name, const Json& ranks) {
  const auto is_rank = [](const Json& rank) {
    return rank.is_number_unsigned() && rank.get<std::uint64_t>() < kMaxNicCount;
  };
  if (!ranks.is_array() || !std::all_of(ranks.begin(), ranks.end(), is_rank)) {
    throw InputError(fmt::format("group {}: expected a list of ranks", quote_text(name)));
  }
  ProcessGroup group{.ranks = ranks.get<std::vector<graph::Rank>>()};
  std::vector<graph::Rank> sorted_ranks = group.ranks;
  std::ranges::sort(sorted_ranks);
  if (const auto duplicate = std::ranges::adjacent_find(sorted_ranks);
      duplicate != sorted_ranks.end()) {
    throw InputError(fmt::format("group {} has rank {} twice", quote_text(name), *duplicate));
  }
  group.min_rank_count = sorted_ranks.empty() ? 0 : sorted_ranks.back() + 1;
  return group;
}

}  // namespace

ProcessGroups read_group_file(const std::filesystem::path& path) {
  const std::string text = read_text_file(path, kMaxScenarioFileSize);
  try {
    const Json document = parse_json(text);
    if (!document.is_object()) {
      throw InputError(R"(expected groups and their ranks, such as {"1": [0, 1], "2": [2, 3]})");
    }
    ProcessGroups groups;
    for (const auto& item : document.items()) {
      groups.emplace(item.key(), parse_group(item.key(), item.value()));
    }
    return groups;
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", path.string(), error.what()));
  }
}

ProcessGroups parse_group_description(std::string_view text) {
  // The JSON is a string in a Python list.
  const std::size_t begin = text.find("[{");
  const std::size_t end = text.rfind("}]");
  ProcessGroups groups;
  if (begin == std::string_view::npos || end == std::string_view::npos) {
    return groups;
  }
  for (const Json& entry : parse_json(text.substr(begin, end + 2 - begin))) {
    if (!entry.contains("pg_name") || !entry["pg_name"].is_string() || !entry.contains("ranks")) {
      continue;
    }
    const auto name = entry["pg_name"].get<std::string>();
    ProcessGroup& group = groups[name] = parse_group(name, entry["ranks"]);
    if (entry.contains("group_size") && entry["group_size"].is_number_unsigned()) {
      group.min_rank_count =
          std::max(group.min_rank_count, entry["group_size"].get<std::uint64_t>());
    }
  }
  return groups;
}

}  // namespace spray::chakra
