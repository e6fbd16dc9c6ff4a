#include "cluster/coordinator/injection_queue.hpp"

#include <fmt/core.h>

#include "cluster/coordinator/record_consensus.hpp"
#include "net/channel/log.hpp"
#include "scenario/limits.hpp"
#include "scenario/parser.hpp"
#include "scenario/quantity.hpp"
#include "scenario/writer.hpp"

namespace spray::cluster {

void send_client_reply(const ChannelPointer& client, ReplyKind kind, const std::string& text) {
  client->send_message(serialize_values(ClientReply{kind, text}));
}

void InjectionQueue::add_request(ChannelPointer client, InjectRequest request) {
  entries_.push_back({std::move(client), std::move(request)});
}

std::optional<InjectFaults> InjectionQueue::poll_directive() {
  if (!entries_.empty() && listener_ != nullptr && !listener_->can_check_injection()) {
    return std::nullopt;
  }
  for (; !is_in_progress_ && !entries_.empty(); entries_.pop_front()) {
    try {
      std::vector<Fault> faults =
          parse_fault(entries_.front().request.assignments, directory_.get_scenario());
      if (faults.empty() || faults.front().target == FaultTarget::kHost) {
        throw InputError("only a fault of a link, a switch or a plane can be injected");
      }
      if (const std::string error = listener_ != nullptr ? listener_->check_injection() : "";
          !error.empty()) {
        send_client_reply(entries_.front().client, ReplyKind::kRunError, error);
        continue;
      }
      is_in_progress_ = true;
      return InjectFaults{std::move(faults), directory_.get_record().min_fault_start,
                          request_number_};
    } catch (const InputError& error) {
      send_client_reply(entries_.front().client, ReplyKind::kInputError, error.what());
    }
  }
  return std::nullopt;
}

void InjectionQueue::commit_faults(const FaultsInjected& report) {
  SPRAY_CHECK(is_in_progress_);
  if (report.faults.empty()) {
    send_client_reply(
        entries_.front().client, ReplyKind::kInputError,
        fmt::format("the run has passed {} of simulated time, the limit for a fault's "
                    "\"at\"; the fault was not injected",
                    format_duration(kMaxRunTime)));
    finish_request();
    return;
  }
  try {
    if (listener_ == nullptr) {  // No voter learns of these, so the directory leaves their lineage.
      remove_directory_votes(get_cluster_directory(directory_.get_path()));
    }
    directory_.commit_faults(report.faults);
  } catch (const std::exception& error) {
    send_client_reply(entries_.front().client, ReplyKind::kRunError,
                      fmt::format("the run stopped while it saved the fault, and may have it after "
                                  "--resume; its scenario.toml will then list the fault: {}",
                                  error.what()));
    entries_.pop_front();
    throw;
  }
  std::string text;
  for (const Fault& fault : report.faults) {
    const std::string line =
        fmt::format("injected at {}: {}", format_duration(fault.start), describe_fault(fault));
    log_event(line);
    text += line + '\n';
  }
  if (listener_ != nullptr) {
    listener_->confirm_faults(entries_.front().client, text);
  } else {
    send_client_reply(entries_.front().client, ReplyKind::kSuccess, text);
  }
  finish_request();
}

void InjectionQueue::finish_request() {
  entries_.pop_front();
  ++request_number_;
  is_in_progress_ = false;
}

void InjectionQueue::refuse_requests(const std::string& reason) {
  for (; !entries_.empty(); entries_.pop_front()) {
    send_client_reply(entries_.front().client, ReplyKind::kRunError, reason);
  }
}

}  // namespace spray::cluster
