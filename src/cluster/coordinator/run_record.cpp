#include "cluster/coordinator/run_record.hpp"

#include <algorithm>

#include "net/channel/authentication.hpp"

namespace spray::cluster {
namespace {

constexpr std::uint32_t kRunRecordVersion = 2;  // store/legacy_reader reads version 1.

}  // namespace

Bytes encode_run_record(const RunRecord& record) {
  const RunProgress& progress = record;
  // The body can have tens of megabytes, so it is written in place, behind space for its header.
  const auto serialize_header = [](ByteSpan body) {
    return serialize_values(kRunRecordVersion, get_build_id(), compute_checksum(body),
                            std::uint64_t{body.size()});
  };
  const std::size_t header_size = serialize_header({}).size();
  Bytes bytes =
      serialize_values(kRunRecordVersion, get_build_id(), std::uint64_t{0}, Bytes{}, record.run_id,
                       record.scenario_checksum, record.injected_faults, progress);
  std::ranges::copy(serialize_header(ByteSpan(bytes).subspan(header_size)), bytes.begin());
  return bytes;
}

RunRecord decode_run_record(ByteSpan bytes) {
  std::uint32_t version = 0;
  std::uint64_t build_id = 0;
  std::uint64_t checksum = 0;
  Bytes body;
  deserialize_values(bytes, version, build_id, checksum, body);
  if (checksum != compute_checksum(body)) {
    throw RunError("it fails its checksum");
  }
  if (version != kRunRecordVersion || build_id != get_build_id()) {
    throw RunError("another build of spray wrote it");
  }
  RunRecord record;
  RunProgress& progress = record;
  deserialize_values(body, record.run_id, record.scenario_checksum, record.injected_faults,
                     progress);
  return record;
}

}  // namespace spray::cluster
