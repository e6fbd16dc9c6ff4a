#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

// The handshake of a cluster connection, without I/O. Both ends send a Greeting. The connecting end
// then sends its proof, and the accepting end answers with its own only if that one verifies.
// Proofs and frame keys are BLAKE2b hashes of both greetings, keyed by the secret.
namespace spray::cluster {

inline constexpr std::uint64_t kProtocolVersion = 1;
inline constexpr const char* kSecretVariable = "SPRAY_TOKEN";

using Key = std::array<unsigned char, 32>;

struct Credentials {
  Key secret_hash{};
  bool has_secret = false;  // Without one, only loopback addresses are allowed.
  std::uint64_t build_id = 0;
};

// The contents of `token_file` if it is not empty, else of SPRAY_TOKEN, without surrounding
// whitespace; empty if neither is set. Throws InputError if the file is unreadable or empty.
std::string load_secret(const std::filesystem::path& token_file);

std::string generate_secret();

// Unpredictable and nonzero.
std::uint64_t generate_id();

// A checksum of the running executable.
std::uint64_t get_build_id();

Credentials make_credentials(std::string_view secret);

// For libspray, which is part of another executable: no build id is compared. Its messages carry
// their own version.
Credentials make_library_credentials(std::string_view secret);

struct Greeting {
  std::array<char, 8> magic;
  std::uint64_t protocol_version;
  std::uint64_t build_id;
  Key nonce;
};

Greeting make_greeting(const Credentials& credentials);

// One direction of a connection.
struct DirectionKeys {
  Key proof;
  Key frame_key;
};

struct SessionKeys {
  DirectionKeys outbound;
  DirectionKeys inbound;
};

// Throws RunError if `remote` is from another program, protocol version or build.
SessionKeys derive_session_keys(const Credentials& credentials, const Greeting& local,
                                const Greeting& remote, bool is_connecting_end);

// Compares in constant time.
bool verify_proof(const SessionKeys& keys, const Key& received_proof);

}  // namespace spray::cluster
