#include "cluster/coordinator/client.hpp"

#include <fmt/core.h>

#include "base/files.hpp"
#include "cluster/coordinator/injection_queue.hpp"
#include "cluster/coordinator/run_directory.hpp"
#include "net/channel/authentication.hpp"
#include "net/channel/request.hpp"
#include "store/names.hpp"

namespace spray::cluster {
namespace {

namespace fs = std::filesystem;

constexpr std::uint32_t kContactFileVersion = 2;

AnchoredPath get_contact_path(const AnchoredPath& output_directory) {
  return get_cluster_directory(output_directory) / store::kContactName;
}

AnchoredPath get_status_path(const AnchoredPath& output_directory) {
  return get_cluster_directory(output_directory) / store::kStatusName;
}

std::uint64_t get_coordinator_id() {
  static const std::uint64_t id = generate_id() | 1;
  return id;
}

Contact find_coordinator(const std::string& run, const std::string& secret) {
  if (!fs::is_directory(run)) {
    if (run.find(':') == std::string::npos) {
      throw InputError(fmt::format("\"{}\" is neither an output directory nor HOST:PORT", run));
    }
    return {parse_address(run, "RUN"), secret};
  }
  if (!has_contact_file(run)) {
    throw RunError(fmt::format("no run with --workers or --listen is in progress in {}", run));
  }
  const Bytes bytes = read_file(get_contact_path(run));
  std::uint32_t version = 0;
  ArchiveReader{bytes}(version);
  if (version != kContactFileVersion) {
    throw RunError(fmt::format("another release of spray started the run in {}", run));
  }
  Contact contact;
  std::uint64_t inode_number = 0;
  deserialize_values(bytes, version, contact.address, contact.secret, contact.coordinator_id,
                     inode_number);
  if (inode_number != find_inode_number(run)) {
    throw RunError(fmt::format(
        "no run is in progress in {}: it is a copy of a run's output directory; pass the original, "
        "or the coordinator's HOST:PORT",
        run));
  }
  contact.secret = contact.secret.empty() ? secret : contact.secret;
  return contact;
}

std::string ask_coordinator(const Contact& contact, const CoordinatorRequest& request) {
  Network network(make_credentials(contact.secret));
  ClientReply reply;
  try {
    deserialize_values(send_request(network, contact.address, Liveness{}, encode_message(request),
                                    Clock::time_point::max(), {}),
                       reply);
  } catch (const RunError& error) {
    if (!std::holds_alternative<InjectRequest>(request)) {
      throw;
    }
    throw RunError(fmt::format(
        "{}; the run may have the fault, and its scenario.toml then lists it", error.what()));
  }
  if (reply.kind == ReplyKind::kInputError) {
    throw InputError(reply.text);
  }
  if (reply.kind != ReplyKind::kSuccess) {
    throw RunError(reply.text);
  }
  return reply.text;
}

}  // namespace

void write_contact_file(const AnchoredPath& output_directory, const Contact& contact) {
  remove_entry(get_status_path(output_directory));
  replace_private_file(get_contact_path(output_directory),
                       serialize_values(kContactFileVersion, contact.address, contact.secret,
                                        get_coordinator_id(), find_inode_number(output_directory)));
}

bool has_contact_file(const AnchoredPath& output_directory) {
  return has_entry(get_contact_path(output_directory));
}

void write_final_status(const AnchoredPath& output_directory, const std::string& status) {
  replace_private_file(get_status_path(output_directory), std::as_bytes(std::span(status)));
  remove_entry(get_contact_path(output_directory));
}

bool refuse_misdirected_request(const ChannelPointer& client, const CoordinatorRequest& request) {
  std::uint64_t id = 0;
  if (const auto* status = std::get_if<StatusRequest>(&request)) {
    id = status->coordinator_id;
  } else if (const auto* injection = std::get_if<InjectRequest>(&request)) {
    id = injection->coordinator_id;
  }
  if (id == 0 || id == get_coordinator_id()) {
    return false;
  }
  send_client_reply(client, ReplyKind::kRunError,
                    "no run is in progress in that directory: its coordinator has ended, and "
                    "another run has its address");
  return true;
}

std::string query_status(const std::string& run, const std::string& secret) {
  if (has_entry(get_status_path(run))) {
    const Bytes status = read_file(get_status_path(run));
    return {reinterpret_cast<const char*>(status.data()), status.size()};
  }
  const Contact contact = find_coordinator(run, secret);
  return ask_coordinator(contact, StatusRequest{contact.coordinator_id});
}

std::string inject_fault(const std::string& run, const std::string& secret,
                         const std::vector<std::string>& assignments) {
  const Contact contact = find_coordinator(run, secret);
  try {  // A failure to connect can then say that nothing has changed.
    ask_coordinator(contact, StatusRequest{contact.coordinator_id});
  } catch (const RunError& error) {
    throw RunError(fmt::format("the fault was not injected: {}", error.what()));
  }
  return ask_coordinator(contact, InjectRequest{assignments, contact.coordinator_id});
}

}  // namespace spray::cluster
