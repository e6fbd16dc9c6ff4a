#include "store/manifest.hpp"

#include <algorithm>
#include <cctype>
#include <nlohmann/json.hpp>

#include "base/files.hpp"

namespace spray::report {
namespace {

std::string normalize_text(std::string_view text) {
  std::string result;
  for (const unsigned char character : text) {
    if (std::isalnum(character) != 0 || character >= 0x80) {
      result += static_cast<char>(std::tolower(character));
    }
  }
  return result;
}

}  // namespace

std::optional<Manifest> read_manifest(const AnchoredPath& path) {
  const std::string text = read_regular_file(path);
  Manifest manifest;
  try {
    const auto document = nlohmann::json::parse(text);
    document.at("files").get_to(manifest.names);
    manifest.is_sweep_run = document.value("is_sweep_run", false);
    manifest.is_served = document.value("is_served", false);
    manifest.deferred_names = document.value("deferred", manifest.deferred_names);
    manifest.replaced_names = document.value("replaced", manifest.replaced_names);
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
  std::erase_if(manifest.names, [](const std::string& name) {
    return name.empty() || name.starts_with('.') || name.find('/') != std::string::npos;
  });
  return manifest;
}

void write_manifest(const AnchoredPath& path, const Manifest& manifest) {
  std::vector<std::string> names = manifest.names;
  std::ranges::sort(names);
  names.erase(std::ranges::unique(names).begin(), names.end());
  nlohmann::json document{{"files", names}};
  if (manifest.is_sweep_run) {
    document["is_sweep_run"] = true;
  }
  if (!manifest.deferred_names.empty()) {
    document["deferred"] = manifest.deferred_names;
  }
  if (!manifest.replaced_names.empty()) {
    document["replaced"] = manifest.replaced_names;
  }
  if (const std::string text = document.dump() + '\n'; text != read_regular_file(path)) {
    replace_file(path, text);
  }
}

bool has_signature(const AnchoredPath& path, std::string_view signature) {
  constexpr std::size_t kSearchedSize = 4096;
  if (get_entry_type(path) != EntryType::kRegularFile) {
    return false;
  }
  const std::string text = normalize_text(read_regular_file(path, kSearchedSize));
  const std::string expected_text = normalize_text(signature);
  return text.find(expected_text) != std::string::npos || expected_text.starts_with(text);
}

void remove_released_partial_file(const AnchoredPath& path, std::string_view signature) {
  if (const AnchoredPath partial_path = path.append_suffix(".partial");
      has_signature(partial_path, signature)) {
    remove_entry(partial_path);
  }
}

bool contains_name(std::span<const std::string> names, std::string_view name) {
  return std::ranges::find(names, name) != names.end();
}

}  // namespace spray::report
