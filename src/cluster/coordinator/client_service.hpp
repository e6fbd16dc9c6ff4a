#pragma once

#include <string>
#include <vector>

#include "cluster/protocol/control_messages.hpp"

namespace spray::cluster {

// What a coordinator needs from the part of `spray serve` that talks to attached client programs.
// Every method but format_status runs on the network thread.
class ClientService {
 public:
  virtual ~ClientService() = default;

  // Takes over `channel` and returns true if `first_message` is from a client program.
  virtual bool accept_client(const ChannelPointer& channel, ByteSpan first_message) = 0;

  // `owners` holds the channels of the plan's owners, by rank. They have been sent the plan.
  virtual void start_epoch(const Plan& plan, std::vector<ChannelPointer> owners) = 0;
  // The last epoch has lost an owner. The next one can wait for workers.
  virtual void end_epoch() = 0;
  virtual void handle_report(std::uint64_t epoch, ClientReport report) = 0;
  // `faults` are those that have been injected since the last call.
  virtual void add_faults(const std::vector<Fault>& faults) = 0;

  // Lines for `spray status`.
  [[nodiscard]] virtual std::string format_status() const = 0;
};

}  // namespace spray::cluster
