// A libfabric client that exchanges tagged messages with every other one, and records each post and
// completion. Usage: fabric_client DIRECTORY ID SEED
//
// It publishes DIRECTORY/name-ID, and sends to every client whose name appears there, until
// DIRECTORY/stop exists. It receives until it is killed. The lines of DIRECTORY/record-ID are
//
//   post PEER INDEX SIZE HASH
//   sent PEER INDEX ERROR
//   received PEER INDEX SIZE HASH
//   receive_error ERROR
//   stopped
//
// It exits with kLostClusterStatus once a call returns -FI_EIO: it has lost the simulated cluster.

#include <algorithm>
#include <array>
#include <cstdio>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <map>
#include <random>
#include <thread>

#include "base/error.hpp"
#include "system/provider/fabric_node.hpp"

namespace spray::test {
namespace {

constexpr int kLostClusterStatus = 4;
constexpr int kMaxSizeBitCount = 19;
constexpr std::chrono::milliseconds kScanInterval{20};
constexpr std::size_t kMaxOpenSendCount = 8;
constexpr std::size_t kReceiveCount = 6;  // Fewer than the sends, so some messages are unexpected.

ssize_t exit_if_cluster_lost(ssize_t result) {
  if (result == -FI_EIO) {
    std::_Exit(kLostClusterStatus);
  }
  return result;
}

class FabricClient {
 public:
  FabricClient(std::filesystem::path directory, std::uint64_t id, std::uint64_t seed)
      : directory_(std::move(directory)), id_(id), random_(seed), record_(get_path("record", id)) {
    for (std::string& buffer : receive_buffers_) {
      buffer.resize(std::size_t{1} << kMaxSizeBitCount);
      post_receive(buffer);
    }
    const std::vector<std::byte> name = node_.get_name();
    std::ofstream(get_path("new", id))
        << std::string_view(reinterpret_cast<const char*>(name.data()), name.size());
    std::filesystem::rename(get_path("new", id), get_path("name", id));
  }

  [[noreturn]] void exchange_messages() {
    for (;;) {
      insert_new_peers();
      if (!is_stopped_ && std::filesystem::exists(directory_ / "stop")) {
        is_stopped_ = true;
        record_event("stopped");
      }
      for (const auto& [peer_id, peer] : peers_) {
        if (!is_stopped_ && peer_id != id_ && !peer.has_failed &&
            peer.open_count < kMaxOpenSendCount) {
          post_send(peer_id);
        }
      }
      poll_queue();
      std::this_thread::sleep_for(std::chrono::microseconds{100});
    }
  }

 private:
  struct Peer {
    fi_addr_t address;
    std::uint64_t post_count = 0;
    std::size_t open_count = 0;
    bool has_failed = false;
  };
  struct Send {
    std::size_t peer_id;
    std::uint64_t index;
    std::string payload;
  };

  [[nodiscard]] std::filesystem::path get_path(const std::string& prefix, std::uint64_t id) const {
    return directory_ / (prefix + "-" + std::to_string(id));
  }

  void record_event(const char* kind, auto... values) {
    record_ << kind;
    ((record_ << ' ' << values), ...);
    record_ << '\n' << std::flush;
  }

  void insert_new_peers() {
    const auto now = std::chrono::steady_clock::now();
    if (now < next_scan_time_) {
      return;
    }
    next_scan_time_ = now + kScanInterval;
    constexpr std::string_view kPrefix = "name-";
    for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
      const std::string file_name = entry.path().filename();
      if (!file_name.starts_with(kPrefix)) {
        continue;
      }
      if (const std::size_t peer_id = std::stoul(file_name.substr(kPrefix.size()));
          !peers_.contains(peer_id)) {
        std::ifstream file(entry.path());
        const std::string name(std::istreambuf_iterator<char>(file), {});
        peers_[peer_id] = {.address = node_.insert_name(name.data())};
      }
    }
  }

  void post_receive(std::string& buffer) const {
    SPRAY_CHECK(exit_if_cluster_lost(fi_trecv(node_.endpoint, buffer.data(), buffer.size(), nullptr,
                                              FI_ADDR_UNSPEC, 0, UINT64_MAX, &buffer)) == 0);
  }

  void post_send(std::size_t peer_id) {
    constexpr std::array kLevels = {FI_TRANSMIT_COMPLETE, FI_DELIVERY_COMPLETE, FI_MATCH_COMPLETE};
    Peer& peer = peers_[peer_id];
    auto send = std::make_unique<Send>(Send{peer_id, peer.post_count++, {}});
    const std::uint64_t size_bound = std::uint64_t{2} << random_() % kMaxSizeBitCount;
    send->payload.resize(random_() % size_bound);
    std::ranges::generate(send->payload, [&] { return static_cast<char>(random_()); });
    record_event("post", peer_id, send->index, send->payload.size(),
                 std::hash<std::string_view>{}(send->payload));

    const iovec buffer = {send->payload.data(), send->payload.size()};
    fi_msg_tagged message{};
    message.msg_iov = &buffer;
    message.iov_count = 1;
    message.addr = peer.address;
    message.tag = id_ << 32 | send->index;
    message.context = send.get();
    const std::uint64_t flags = FI_COMPLETION | kLevels.at(random_() % kLevels.size());
    const ssize_t result = fi_tsendmsg(node_.endpoint, &message, flags);
    ++peer.open_count;
    sends_[message.context] = std::move(send);
    if (result != 0) {
      complete_send(message.context, static_cast<int>(-result));
    }
  }

  void complete_send(void* context, int error) {
    Send& send = *sends_.at(context);
    record_event("sent", send.peer_id, send.index, error);
    Peer& peer = peers_[send.peer_id];
    --peer.open_count;
    peer.has_failed = peer.has_failed || error != 0;
    // A later read of the source would show as a wrong hash.
    explicit_bzero(send.payload.data(), send.payload.size());
    sends_.erase(context);
  }

  void poll_queue() {
    for (;;) {
      fi_cq_err_entry entry{};
      const ssize_t result = exit_if_cluster_lost(fi_cq_read(node_.queue, &entry, 1));
      if (result == -FI_EAGAIN) {
        return;
      }
      SPRAY_CHECK(result == 1 || fi_cq_readerr(node_.queue, &entry, 0) == 1);
      handle_entry(entry);
    }
  }

  void handle_entry(const fi_cq_err_entry& entry) {
    if ((entry.flags & FI_RECV) == 0) {
      complete_send(entry.op_context, entry.err);
      return;
    }
    std::string& buffer = *static_cast<std::string*>(entry.op_context);
    if (entry.err != 0) {
      record_event("receive_error", entry.err);
    } else {
      record_event("received", entry.tag >> 32, entry.tag & UINT32_MAX, entry.len,
                   std::hash<std::string_view>{}({buffer.data(), entry.len}));
    }
    post_receive(buffer);
  }

  std::filesystem::path directory_;
  std::uint64_t id_;
  std::mt19937_64 random_;
  std::ofstream record_;
  std::map<std::size_t, Peer> peers_;
  std::chrono::steady_clock::time_point next_scan_time_;
  std::map<void*, std::unique_ptr<Send>> sends_;  // By context.
  std::array<std::string, kReceiveCount> receive_buffers_;
  FabricNode node_{find_info(*make_hints(FI_TAGGED))};
  bool is_stopped_ = false;
};

}  // namespace
}  // namespace spray::test

int main(int argument_count, char** arguments) {
  try {
    SPRAY_CHECK(argument_count == 4);
    setenv("SPRAY_ON_PEER_FAILURE", "report", 1);
    spray::test::FabricClient(arguments[1], std::stoull(arguments[2]), std::stoull(arguments[3]))
        .exchange_messages();
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}
