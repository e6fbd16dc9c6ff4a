#include "store/record.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <type_traits>

#include "base/error.hpp"

namespace spray::store {
namespace {

using nlohmann::json;

// The record stores these enumerators' values, so new ones go at the end.
static_assert(static_cast<int>(FaultTarget::kHost) == 6);
static_assert(static_cast<int>(FaultKind::kPause) == 8);
static_assert(static_cast<int>(FaultDirection::kDown) == 2);

// Calls `visit` with the key and the value of each member. A new member fails to compile here.
template <typename Visitor>
void visit_fault(Fault& fault, Visitor visit) {
  auto& [target, kind, direction, is_silent, plane, leaf, spine, nic, host, start, end, period,
         down_time, probability, bits_per_second, extra_delay, notice, pod, core, has_pod] = fault;
  visit("target", target);
  visit("kind", kind);
  visit("direction", direction);
  visit("is_silent", is_silent);
  visit("plane", plane);
  visit("leaf", leaf);
  visit("spine", spine);
  visit("nic", nic);
  visit("host", host);
  visit("start_ps", start);
  visit("end_ps", end);
  visit("period_ps", period);
  visit("down_time_ps", down_time);
  visit("probability", probability);
  visit("bits_per_second", bits_per_second);
  visit("extra_delay_ps", extra_delay);
  visit("notice_ps", notice);
  visit("pod", pod);
  visit("core", core);
  visit("has_pod", has_pod);
}

// The members that JSON represents as they are.
template <typename RecordType, typename Visitor>
void visit_plain_members(RecordType& record, Visitor visit) {
  visit("discard_time", record.discard_time);
  visit("is_served", record.is_served);
  visit("is_sweep_run", record.is_sweep_run);
  visit("job_checksum", record.job_checksum);
  visit("run_count", record.run_count);
  visit("tabulated_runs", record.tabulated_runs);
  visit("deferred_runs", record.deferred_runs);
  visit("is_overwriting", record.is_overwriting);
}

// Omits a value that equals Value{}.
auto make_member_writer(json& object) {
  return [&object]<typename Value>(const char* key, const Value& value) {
    if constexpr (std::is_same_v<Value, Picoseconds>) {
      object[key] = value.count();
    } else if (std::is_enum_v<Value> || value != Value{}) {
      object[key] = value;
    }
  };
}

// Leaves a member unchanged if its key is missing.
auto make_member_reader(const json& object) {
  return [&object]<typename Value>(const char* key, Value& value) {
    if constexpr (std::is_same_v<Value, Picoseconds>) {
      value = Picoseconds{object.value(key, value.count())};
    } else {
      value = object.value(key, value);
    }
  };
}

json format_fault_json(Fault fault) {
  json object;
  visit_fault(fault, make_member_writer(object));
  return object;
}

Fault parse_fault_json(const json& object) {
  Fault fault;
  visit_fault(fault, make_member_reader(object));
  return fault;
}

std::string compute_document_checksum(const json& document) {
  return format_checksum(compute_fingerprint(document.dump()).checksum);
}

bool exceeds_depth(const json& value, int max_depth) {
  return value.is_structured() &&
         (max_depth == 0 || std::any_of(value.begin(), value.end(), [&](const json& child) {
            return exceeds_depth(child, max_depth - 1);
          }));
}

Record parse_record_json(const json& document) {
  Record record;
  record.run_id = parse_checksum(document.at("run_id"));
  record.scenario_checksum = parse_checksum(document.at("scenario_checksum"));
  visit_plain_members(record, make_member_reader(document));
  for (const json& fault : document.value("injected_faults", json::array())) {
    record.injected_faults.push_back(parse_fault_json(fault));
  }
  for (const json& file : document.value("files", json::array())) {
    const std::string name = file.at("name");
    // The record authorizes deletions, but only inside its own directory.
    if (!name.empty() && !name.starts_with('.') && name.find('/') == std::string::npos) {
      record.files[name].push_back(
          {file.at("size"), parse_checksum(file.at("checksum")), file.value("is_prefix", false)});
    }
  }
  return record;
}

}  // namespace

std::string format_checksum(std::uint64_t checksum) { return fmt::format("{:016x}", checksum); }

std::uint64_t parse_checksum(const std::string& text) { return std::stoull(text, nullptr, 16); }

std::string encode_record(const Record& record) {
  json document{{"format_version", kRecordVersion},
                {"run_id", format_checksum(record.run_id)},
                {"scenario_checksum", format_checksum(record.scenario_checksum)}};
  visit_plain_members(record, make_member_writer(document));
  for (const Fault& fault : record.injected_faults) {
    document["injected_faults"].push_back(format_fault_json(fault));
  }
  for (const auto& [name, versions] : record.files) {
    for (const Fingerprint& version : versions) {
      json file{
          {"name", name}, {"size", version.size}, {"checksum", format_checksum(version.checksum)}};
      make_member_writer(file)("is_prefix", version.is_prefix);
      document["files"].push_back(std::move(file));
    }
  }
  const std::string checksum = compute_document_checksum(document);
  document["checksum"] = checksum;
  return document.dump(1) + '\n';
}

std::optional<Record> decode_record(std::string_view text) {
  try {
    json document = json::parse(text);
    constexpr int kMaxDepth = 16;  // json::dump recurses.
    if (exceeds_depth(document, kMaxDepth)) {
      return std::nullopt;
    }
    const std::uint32_t version = document.at("format_version");
    const std::string checksum = document.at("checksum");
    document.erase("checksum");
    if (checksum != compute_document_checksum(document)) {
      return std::nullopt;
    }
    if (version > kRecordVersion) {
      throw InputError(
          fmt::format("its record has format version {}, and this build reads up to {}; use the "
                      "newer spray that wrote it",
                      version, kRecordVersion));
    }
    return parse_record_json(document);
  } catch (const json::exception&) {
    return std::nullopt;
  } catch (const std::logic_error&) {
    return std::nullopt;
  }
}

std::string encode_fault(const Fault& fault) { return format_fault_json(fault).dump(); }

Fault decode_fault(std::string_view text) {
  try {
    return parse_fault_json(json::parse(text));
  } catch (const json::exception& error) {
    throw RunError(fmt::format("a stored fault is damaged: {}", error.what()));
  }
}

}  // namespace spray::store
