#include "net/channel/request.hpp"

#include <fmt/format.h>

#include "net/channel/mailbox.hpp"

namespace spray::cluster {

Bytes send_request(Network& network, const Address& address, const Liveness& liveness,
                   Bytes request, Clock::time_point deadline, const std::stop_token& stop_token) {
  using Outcome = std::variant<Bytes, std::string>;
  const auto outcomes = std::make_shared<Mailbox<Outcome>>();
  const ChannelPointer channel = network.connect_to(
      address, liveness,
      {[outcomes](Bytes reply) { outcomes->push_value(std::move(reply)); },
       [outcomes](CloseReason, const std::string& error) { outcomes->push_value(error); }});
  channel->send_message(std::move(request));
  Outcome outcome = outcomes->wait_for_value(stop_token, deadline).value_or("no reply in time");
  channel->close();
  if (const auto* error = std::get_if<std::string>(&outcome)) {
    throw RunError(fmt::format("{}: {}", format_address(address), *error));
  }
  return std::get<Bytes>(std::move(outcome));
}

}  // namespace spray::cluster
