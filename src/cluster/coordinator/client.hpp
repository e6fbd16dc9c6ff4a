#pragma once

#include <string>

#include "base/anchored_path.hpp"
#include "cluster/protocol/control_messages.hpp"
#include "net/channel/address.hpp"
#include "net/channel/network.hpp"

namespace spray::cluster {

// How to reach a coordinator.
struct Contact {
  Address address;
  std::string secret;
  std::uint64_t coordinator_id = 0;  // Set by the contact file.
};

// A coordinator leaves its address in its output directory, with the secret only if it drew that
// itself. The file is readable by its owner alone.
void write_contact_file(const AnchoredPath& output_directory, const Contact& contact);

bool has_contact_file(const AnchoredPath& output_directory);

// Replaces the contact file with the run's last status.
void write_final_status(const AnchoredPath& output_directory, const std::string& status);

// A contact file outlives a crash, and another coordinator may have its address by then. Sends an
// error to `client` and returns true if `request` is for another process.
bool refuse_misdirected_request(const ChannelPointer& client, const CoordinatorRequest& request);

// `run` is an output directory or HOST:PORT. These return the coordinator's answer, and throw
// InputError if the request or `run` is invalid, and RunError if the run cannot be reached.
std::string query_status(const std::string& run, const std::string& secret);
std::string inject_fault(const std::string& run, const std::string& secret,
                         const std::vector<std::string>& assignments);

}  // namespace spray::cluster
