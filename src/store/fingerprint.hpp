#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

#include "base/files.hpp"

namespace spray::store {

// Identifies the contents of a file. The checksum is XXH3.
struct Fingerprint {
  std::uint64_t size = 0;
  std::uint64_t checksum = 0;
  bool is_prefix = false;  // The run is appending to the file, so more bytes may follow.

  bool operator==(const Fingerprint&) const = default;
};

Fingerprint compute_fingerprint(std::string_view contents);

// Computes the fingerprint of bytes that arrive in pieces.
class Hasher {
 public:
  Hasher();
  Hasher(const Hasher& other);
  Hasher& operator=(const Hasher& other);
  ~Hasher();

  void add_text(std::string_view text);
  // Adds the first `size` bytes of `file`, or all that it has.
  void add_file(const File& file, std::uint64_t size);

  [[nodiscard]] Fingerprint get_fingerprint() const;

 private:
  struct State;

  std::unique_ptr<State> state_;
};

// Whether `path` is, or links to, a regular file with `fingerprint`.
bool has_fingerprint(const AnchoredPath& path, const Fingerprint& fingerprint);

}  // namespace spray::store
