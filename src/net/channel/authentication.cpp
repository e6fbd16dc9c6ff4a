#include "net/channel/authentication.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sodium.h>

#include <cstdlib>
#include <system_error>

#include "base/entropy.hpp"
#include "base/files.hpp"
#include "base/hash.hpp"
#include "net/channel/serialization.hpp"

namespace spray::cluster {
namespace {

constexpr std::uint64_t kLibraryBuildId = 0;
constexpr std::array<char, 8> kMagic{'s', 'p', 'r', 'a', 'y', 'n', 'e', 't'};

template <typename Value>
Value generate_random_value() {
  Value value;
  draw_secret_bytes(&value, sizeof(value));
  return value;
}

// sodium_init draws random bytes, and libsodium's own generator aborts if getrandom fails.
void initialize_sodium() {
  static const int result = [] {
    static randombytes_implementation generator{};
    generator.implementation_name = [] { return "spray"; };
    generator.random = generate_random_value<std::uint32_t>;
    generator.buf = draw_secret_bytes;
    generate_random_value<std::uint32_t>();  // An exception must not pass through libsodium.
    randombytes_set_implementation(&generator);
    return sodium_init();
  }();
  SPRAY_CHECK(result >= 0);
}

Key compute_keyed_hash(ByteSpan input, const Key& key) {
  Key hash;
  crypto_generichash(hash.data(), hash.size(), reinterpret_cast<const unsigned char*>(input.data()),
                     input.size(), key.data(), key.size());
  return hash;
}

std::string trim_whitespace(std::string_view text) {
  constexpr std::string_view kWhitespace = " \t\r\n";
  const std::size_t first = text.find_first_not_of(kWhitespace);
  if (first == std::string_view::npos) {
    return {};
  }
  return std::string(text.substr(first, text.find_last_not_of(kWhitespace) - first + 1));
}

// Local workers get the secret in an environment variable, which ends at a zero byte and holds at
// most 128 KiB. Every process replaces such a secret by the digits of its hash.
std::string encode_secret(std::string secret) {
  constexpr std::size_t kMaxPlainSize = std::size_t{127} << 10;
  if (secret.find('\0') == std::string::npos && secret.size() <= kMaxPlainSize) {
    return secret;
  }
  return fmt::format("{:02x}",
                     fmt::join(compute_keyed_hash(std::as_bytes(std::span(secret)), {}), ""));
}

}  // namespace

std::string load_secret(const std::filesystem::path& token_file) {
  if (token_file.empty()) {
    const char* value = std::getenv(kSecretVariable);  // NOLINT(concurrency-mt-unsafe)
    return encode_secret(trim_whitespace(value == nullptr ? "" : value));
  }
  std::string secret;
  try {
    const Bytes contents = read_file(token_file);
    secret = trim_whitespace({reinterpret_cast<const char*>(contents.data()), contents.size()});
  } catch (const std::system_error& error) {
    throw InputError(fmt::format("--token-file: {}", error.what()));
  }
  if (secret.empty()) {
    throw InputError(fmt::format("--token-file: {} is empty", token_file.string()));
  }
  return encode_secret(std::move(secret));
}

std::string generate_secret() {
  return fmt::format("{:02x}", fmt::join(generate_random_value<Key>(), ""));
}

std::uint64_t generate_id() { return generate_random_value<std::uint64_t>() | 1; }

std::uint64_t get_build_id() {
  static const std::uint64_t build_id = [] {
    constexpr std::size_t kChunkSize = std::size_t{64} << 10;  // The file can exceed RLIMIT_DATA.
    const File file("/proc/self/exe", O_RDONLY);
    std::uint64_t checksum = 0;
    for (std::uint64_t offset = 0, size = file.get_size(); offset < size; offset += kChunkSize) {
      const std::string chunk = file.read_text(offset, kChunkSize);
      checksum = hash_values(checksum, compute_checksum(std::as_bytes(std::span(chunk))));
    }
    return checksum;
  }();
  return build_id;
}

Credentials make_credentials(std::string_view secret) {
  Credentials credentials = make_library_credentials(secret);
  credentials.build_id = get_build_id();
  return credentials;
}

Credentials make_library_credentials(std::string_view secret) {
  initialize_sodium();
  return {.secret_hash = compute_keyed_hash(std::as_bytes(std::span(secret)), Key{}),
          .has_secret = !secret.empty(),
          .build_id = kLibraryBuildId};
}

Greeting make_greeting(const Credentials& credentials) {
  return {kMagic, kProtocolVersion, credentials.build_id, generate_random_value<Key>()};
}

SessionKeys derive_session_keys(const Credentials& credentials, const Greeting& local,
                                const Greeting& remote, bool is_connecting_end) {
  if (remote.magic != kMagic) {
    throw RunError("the peer is not a spray process");
  }
  const bool has_library_end =
      remote.build_id == kLibraryBuildId || credentials.build_id == kLibraryBuildId;
  if (remote.protocol_version != kProtocolVersion ||
      (remote.build_id != credentials.build_id && !has_library_end)) {
    throw RunError(fmt::format(
        "the peer runs a different build of spray ({:016x}, this one is {:016x}); copy one "
        "executable to every machine",
        remote.build_id, credentials.build_id));
  }
  const auto derive_direction_keys = [&](const Greeting& sender, const Greeting& receiver,
                                         bool is_sender_connecting) {
    const auto derive_key = [&](char purpose) {
      return compute_keyed_hash(serialize_values(purpose, is_sender_connecting, sender, receiver),
                                credentials.secret_hash);
    };
    return DirectionKeys{derive_key('p'), derive_key('f')};
  };
  return {derive_direction_keys(local, remote, is_connecting_end),
          derive_direction_keys(remote, local, !is_connecting_end)};
}

bool verify_proof(const SessionKeys& keys, const Key& received_proof) {
  return crypto_verify_32(keys.inbound.proof.data(), received_proof.data()) == 0;
}

}  // namespace spray::cluster
