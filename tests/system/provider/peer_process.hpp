#pragma once

#include <array>
#include <optional>

#include "net/socket/tcp_stream.hpp"
#include "system/provider/fabric_node.hpp"
#include "system/serve/processes.hpp"

namespace spray::test {

// One process's node, and its out-of-band connection to the other process.
struct PeerSide {
  // Exchanges the names, and the keys of `memory`.
  explicit PeerSide(TcpStream stream);

  // Both sides call it. Neither polls meanwhile.
  void wait_for_other_side();
  // Polls until the other side has sent a value.
  int poll_for_value();

  // The context of these operations is `buffer.data()`.
  void post_send(std::span<const std::byte> buffer, std::uint64_t flags = 0) const;
  void post_receive(std::span<std::byte> buffer, fi_addr_t source = FI_ADDR_UNSPEC) const;

  std::vector<std::byte> memory = std::vector<std::byte>(1 << 20);  // For remote reads and writes.
  TcpStream control;
  FabricNode node{find_info(*make_hints(FI_MSG | FI_TAGGED | FI_RMA | FI_DIRECTED_RECV))};
  fi_addr_t peer = 0;
  std::uint64_t local_key = node.register_memory(memory, FI_REMOTE_READ | FI_REMOTE_WRITE);
  std::uint64_t peer_key = 0;
};

// A node in this process and one in a child, which a test can stop. Create it before other nodes.
struct PeerProcess {
  // The child polls for ever after `run_child`.
  explicit PeerProcess(const std::function<void(PeerSide&)>& run_child);

  std::optional<ChildProcess> child;
  std::optional<PeerSide> side;
};

}  // namespace spray::test
