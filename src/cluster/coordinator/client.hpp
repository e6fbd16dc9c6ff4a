#pragma once

#include <filesystem>
#include <string>

#include "cluster/channel/address.hpp"
#include "cluster/protocol/control_messages.hpp"

namespace spray::cluster {

// How to reach a coordinator.
struct Contact {
  Address address;
  std::string secret;
};

// A coordinator leaves its address in its output directory, with the secret only if it drew that
// itself. The file is readable by its owner alone.
void write_contact_file(const std::filesystem::path& output_directory, const Contact& contact);

// Replaces the contact file with the run's last status.
void write_final_status(const std::filesystem::path& output_directory, const std::string& status);

// `run` is an output directory or HOST:PORT. These return the coordinator's answer, and throw
// InputError if the request or `run` is invalid, and RunError if the run cannot be reached.
std::string query_status(const std::string& run, const std::string& secret);
std::string inject_fault(const std::string& run, const std::string& secret,
                         const std::vector<std::string>& assignments);

}  // namespace spray::cluster
