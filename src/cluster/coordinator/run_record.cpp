#include "cluster/coordinator/run_record.hpp"

#include <fmt/core.h>

#include <bit>

#include "net/channel/authentication.hpp"

namespace spray::cluster {
namespace {

// The record stores these enumerators' values, so new ones go at the end.
static_assert(static_cast<int>(FaultTarget::kHost) == 6);
static_assert(static_cast<int>(FaultKind::kPause) == 8);
static_assert(static_cast<int>(FaultDirection::kDown) == 2);
static_assert(std::endian::native == std::endian::little);

struct StoredFault {
  Fault fault;

  template <typename Archive>
  void visit_state(Archive& archive) {
    // A new member of Fault fails to compile here: it needs a new version of the record.
    auto& [target, kind, direction, is_silent, plane, leaf, spine, nic, host, start, end, period,
           down_time, probability, bits_per_second, extra_delay] = fault;
    archive(target, kind, direction, is_silent, plane, leaf, spine, nic, host, start, end, period,
            down_time, probability, bits_per_second, extra_delay);
  }
};

}  // namespace

Bytes encode_run_record(const RunRecord& record) {
  std::vector<StoredFault> faults;
  faults.reserve(record.injected_faults.size());
  for (const Fault& fault : record.injected_faults) {
    faults.push_back({fault});
  }
  const RunProgress& progress = record;
  const Bytes body = serialize_values(record.run_id, record.scenario_checksum, faults, progress);
  return serialize_values(kRunRecordVersion, get_build_id(), compute_checksum(body), body);
}

StoredRecord decode_run_record(ByteSpan bytes) {
  std::uint32_t version = 0;
  ArchiveReader{bytes}(version);
  if (version > kRunRecordVersion && version <= kMaxRunRecordVersion) {
    throw InputError(
        fmt::format("the run's record has format version {}, and this build reads up to {}; resume "
                    "with the newer spray that started the run",
                    version, kRunRecordVersion));
  }
  std::uint64_t build_id = 0;
  std::uint64_t checksum = 0;
  Bytes body;
  deserialize_values(bytes, version, build_id, checksum, body);
  if (version != kRunRecordVersion || checksum != compute_checksum(body)) {
    throw RunError("it fails its checksum");
  }
  StoredRecord record;
  std::vector<StoredFault> faults;
  ArchiveReader archive(body);
  archive(record.inputs.run_id, record.inputs.scenario_checksum, faults);
  for (const StoredFault& stored : faults) {
    record.inputs.injected_faults.push_back(stored.fault);
  }
  if (build_id == get_build_id()) {
    archive(record.progress.emplace());
  }
  return record;
}

}  // namespace spray::cluster
