#include "store/fingerprint.hpp"

#include <fcntl.h>
#include <xxhash.h>

#include <algorithm>

namespace spray::store {

struct Hasher::State {
  XXH3_state_t hash{};
  std::uint64_t size = 0;
};

Fingerprint compute_fingerprint(std::string_view contents) {
  return {contents.size(), XXH3_64bits(contents.data(), contents.size())};
}

Hasher::Hasher() : state_(std::make_unique<State>()) { XXH3_64bits_reset(&state_->hash); }
Hasher::Hasher(const Hasher& other) : state_(std::make_unique<State>(*other.state_)) {}
Hasher::~Hasher() = default;

Hasher& Hasher::operator=(const Hasher& other) {
  if (this != &other) {
    *state_ = *other.state_;
  }
  return *this;
}

void Hasher::add_text(std::string_view text) {
  XXH3_64bits_update(&state_->hash, text.data(), text.size());
  state_->size += text.size();
}

void Hasher::add_file(const File& file, std::uint64_t size) {
  constexpr std::uint64_t kReadSize = std::uint64_t{1} << 20;
  for (std::uint64_t offset = 0; offset < size; offset += kReadSize) {
    add_text(file.read_text(offset, std::min(kReadSize, size - offset)));
  }
}

Fingerprint Hasher::get_fingerprint() const {
  return {state_->size, XXH3_64bits_digest(&state_->hash)};
}

bool has_fingerprint(const AnchoredPath& path, const Fingerprint& fingerprint) {
  if (read_regular_file(path, 1).empty()) {
    return false;
  }
  const File file(path, O_RDONLY);
  const std::uint64_t size = file.get_size();
  if (size < fingerprint.size || (size > fingerprint.size && !fingerprint.is_prefix)) {
    return false;
  }
  Hasher hasher;
  hasher.add_file(file, fingerprint.size);
  return hasher.get_fingerprint().checksum == fingerprint.checksum;
}

}  // namespace spray::store
