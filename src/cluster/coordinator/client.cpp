#include "cluster/coordinator/client.hpp"

#include <fmt/core.h>

#include "base/files.hpp"
#include "cluster/channel/request.hpp"
#include "cluster/coordinator/run_directory.hpp"

namespace spray::cluster {
namespace {

namespace fs = std::filesystem;

constexpr std::uint32_t kContactFileVersion = 1;

fs::path get_contact_path(const fs::path& output_directory) {
  return get_cluster_directory(output_directory) / "contact";
}

fs::path get_status_path(const fs::path& output_directory) {
  return get_cluster_directory(output_directory) / "status.txt";
}

Contact find_coordinator(const std::string& run, const std::string& secret) {
  if (!fs::is_directory(run)) {
    if (run.find(':') == std::string::npos) {
      throw InputError(fmt::format("\"{}\" is neither an output directory nor HOST:PORT", run));
    }
    return {parse_address(run, "RUN"), secret};
  }
  if (!fs::exists(get_contact_path(run))) {
    throw RunError(fmt::format("no run with --workers or --listen is in progress in {}", run));
  }
  std::uint32_t version = 0;
  Contact contact;
  deserialize_values(read_file(get_contact_path(run)), version, contact.address, contact.secret);
  SPRAY_CHECK(version == kContactFileVersion);
  contact.secret = contact.secret.empty() ? secret : contact.secret;
  return contact;
}

std::string ask_coordinator(const Contact& contact, const CoordinatorRequest& request) {
  Network network(make_credentials(contact.secret));
  ClientReply reply;
  deserialize_values(send_request(network, contact.address, Liveness{}, encode_message(request),
                                  Clock::time_point::max(), {}),
                     reply);
  if (reply.kind == ReplyKind::kInputError) {
    throw InputError(reply.text);
  }
  if (reply.kind != ReplyKind::kSuccess) {
    throw RunError(reply.text);
  }
  return reply.text;
}

}  // namespace

void write_contact_file(const fs::path& output_directory, const Contact& contact) {
  fs::remove(get_status_path(output_directory));
  replace_private_file(get_contact_path(output_directory),
                       serialize_values(kContactFileVersion, contact.address, contact.secret));
}

void write_final_status(const fs::path& output_directory, const std::string& status) {
  replace_private_file(get_status_path(output_directory), std::as_bytes(std::span(status)));
  fs::remove(get_contact_path(output_directory));
}

std::string query_status(const std::string& run, const std::string& secret) {
  if (fs::exists(get_status_path(run))) {
    const Bytes status = read_file(get_status_path(run));
    return {reinterpret_cast<const char*>(status.data()), status.size()};
  }
  return ask_coordinator(find_coordinator(run, secret), StatusRequest{});
}

std::string inject_fault(const std::string& run, const std::string& secret,
                         const std::vector<std::string>& assignments) {
  return ask_coordinator(find_coordinator(run, secret), InjectRequest{assignments});
}

}  // namespace spray::cluster
