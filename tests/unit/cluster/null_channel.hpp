#pragma once

#include "net/channel/channel.hpp"

namespace spray::cluster {

class NullChannel : public Channel {
 public:
  void send_shared_message(std::shared_ptr<const Bytes> /*message*/) override {}
  void set_liveness(const Liveness& /*liveness*/) override {}
  void set_handlers(ChannelHandlers /*handlers*/) override {}
  void close() override {}
  [[nodiscard]] std::string get_remote_host() const override { return {}; }
};

}  // namespace spray::cluster
