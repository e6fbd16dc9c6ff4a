#include "system/provider/peer_process.hpp"

namespace spray::test {

PeerSide::PeerSide(TcpStream stream) : control(std::move(stream)) {
  std::array<std::byte, 256> name{};
  std::ranges::copy(node.get_name(), name.begin());
  control.send_value(name);
  control.send_value(local_key);
  peer = node.insert_name(control.receive_value<decltype(name)>().data());
  peer_key = control.receive_value<std::uint64_t>();
}

void PeerSide::wait_for_other_side() {
  control.send_value(0);
  control.receive_value<int>();
}

int PeerSide::poll_for_value() {
  poll_until([this] { return control.is_readable(); });
  return control.receive_value<int>();
}

void PeerSide::post_send(std::span<const std::byte> buffer, std::uint64_t flags) const {
  const iovec vector{const_cast<std::byte*>(buffer.data()), buffer.size()};
  const fi_msg message{&vector, nullptr, 1, peer, vector.iov_base, 0};
  SPRAY_CHECK(FabricNode::retry_post([&] { return fi_sendmsg(node.endpoint, &message, flags); }) ==
              0);
}

void PeerSide::post_receive(std::span<std::byte> buffer, fi_addr_t source) const {
  SPRAY_CHECK(
      fi_recv(node.endpoint, buffer.data(), buffer.size(), nullptr, source, buffer.data()) == 0);
}

PeerProcess::PeerProcess(const std::function<void(PeerSide&)>& run_child) {
  TcpListener listener("127.0.0.1", "0");
  TcpStream stream = connect_with_receive_timeout(listener);
  TcpStream child_stream = listener.accept_stream();
  child.emplace([&] {
    PeerSide child_side(std::move(child_stream));
    run_child(child_side);
    poll_until([] { return false; });
  });
  side.emplace(std::move(stream));
}

}  // namespace spray::test
