#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "net/socket/file_descriptor.hpp"
#include "sim/nic/client_messages.hpp"

namespace spray::attach {

// Where a client on the gateway's machine finds the StagingFile. A `process_id` of 0 is none.
struct StagingLocation {
  std::uint32_t process_id = 0;
  std::uint32_t descriptor = 0;
};

// A sparse file in memory, through which payloads go from one client to another. The fabric then
// carries only their addresses, which are offsets in the file. The gateway owns the file, so a
// payload outlives its sender. Each client writes only its own slice, which starts with a marker.
class StagingFile {
 public:
  static constexpr std::uint64_t kSliceSize = std::uint64_t{1} << 31;
  static constexpr std::uint64_t kPageSize = 4096;  // The marker has the first.
  // Keeps the addresses below workload::kRealPayloadBit.
  static constexpr nic::ClientId kMaxClientId = 1U << 30;

  // Both return nothing if the system refuses, or limits the size of this process's files.
  [[nodiscard]] static std::optional<StagingFile> create_file(std::uint64_t cluster_id);
  [[nodiscard]] static std::optional<StagingFile> open_file(StagingLocation location,
                                                            std::uint64_t cluster_id);

  [[nodiscard]] static std::uint64_t get_slice_address(nic::ClientId client) {
    return client * kSliceSize;
  }
  [[nodiscard]] static bool is_in_slice(nic::ClientId client, std::uint64_t address,
                                        std::uint64_t size) {
    const std::uint64_t offset = address - get_slice_address(client);
    return client <= kMaxClientId && offset >= kPageSize && offset < kSliceSize &&
           size <= kSliceSize - offset;
  }

  [[nodiscard]] StagingLocation get_location() const;
  [[nodiscard]] std::uint64_t measure_allocated_size() const;

  // The marker says that `client` reads the file, and that its slice has not been discarded.
  [[nodiscard]] bool write_marker(nic::ClientId client) const;
  [[nodiscard]] bool has_marker(nic::ClientId client) const;

  // Both return false on an error.
  [[nodiscard]] bool write_bytes(std::uint64_t address, std::span<const std::byte> bytes) const;
  [[nodiscard]] bool read_bytes(std::uint64_t address, std::span<std::byte> bytes) const;

  void discard_bytes(std::uint64_t address, std::uint64_t size) const;
  // The marker goes first, so a reader that finds it after a read has read valid bytes.
  void discard_slice(nic::ClientId client) const;

 private:
  explicit StagingFile(FileDescriptor descriptor) : descriptor_(std::move(descriptor)) {}

  FileDescriptor descriptor_;
};

}  // namespace spray::attach
