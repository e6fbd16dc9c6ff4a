// Measures an incast on loopback, over libspray or kernel TCP.
//
// Usage: udp_incast spray|tcp SENDER_COUNT TOTAL_MEBIBYTES
//
// Each sender is a process that writes its part of the total, in writes of 1 MiB, to its own range
// of the receiver's memory. All start together, in each of kStepCount steps, and one thread
// receives. The program checks every byte, and exits with status 1 if a write failed or is wrong.

#include <fmt/core.h>
#include <netinet/in.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <cstring>
#include <spray/spray.hpp>
#include <vector>

#include "base/hash.hpp"
#include "net/socket/file_descriptor.hpp"

namespace spray {
namespace {

constexpr int kStepCount = 2;  // The first opens the connections, and the second reuses them.
constexpr std::size_t kWriteSize = 1 << 20;

struct SharedState {
  pthread_barrier_t barrier;  // Of the senders and the receiver.
  spray_address address;
  spray_key key;
  sockaddr_in tcp_address;
  std::uint64_t ack_count;
  std::atomic<std::uint32_t> ready_count;
  std::atomic<std::uint64_t> failure_count;
  std::atomic<std::uint64_t> data_packet_count;
  std::atomic<std::uint64_t> retransmission_count;
  std::atomic<std::uint64_t> control_packet_count;
};

std::span<std::byte> map_shared_memory(std::size_t size) {
  void* base = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  check_system_call(base == MAP_FAILED ? -1 : 0, "mmap");
  return {static_cast<std::byte*>(base), size};
}

class Incast {
 public:
  Incast(bool uses_tcp, std::uint32_t sender_count, std::size_t total_size)
      : uses_tcp_(uses_tcp),
        sender_count_(sender_count),
        sender_size_(total_size / sender_count / 8 * 8),
        source_(map_shared_memory(sender_size_ * sender_count)),
        state_(new (map_shared_memory(sizeof(SharedState)).data()) SharedState{}) {
    for (std::size_t offset = 0; offset < source_.size(); offset += 8) {
      const std::uint64_t word = mix_bits(offset + 1);
      std::memcpy(&source_[offset], &word, sizeof(word));
    }
    pthread_barrierattr_t attributes;
    pthread_barrierattr_init(&attributes);
    pthread_barrierattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
    pthread_barrier_init(&state_->barrier, &attributes, sender_count + 1);
  }

  // Returns whether every write succeeded with the right bytes.
  bool run_steps() {
    for (std::uint32_t index = 0; index < sender_count_; ++index) {
      if (check_system_call(fork(), "fork") == 0) {
        prctl(PR_SET_PDEATHSIG, SIGKILL);
        uses_tcp_ ? run_tcp_sender(index) : run_spray_sender(index);
        std::_Exit(0);
      }
    }
    destination_.resize(source_.size());
    uses_tcp_ ? run_tcp_receiver() : run_spray_receiver();
    while (wait(nullptr) > 0) {
    }
    fmt::print("MB/s; {} failures", state_->failure_count.load());
    if (!uses_tcp_) {
      fmt::print("; senders: {} data, {} retransmitted and {} control packets; {} ACKs",
                 state_->data_packet_count.load(), state_->retransmission_count.load(),
                 state_->control_packet_count.load(), state_->ack_count);
    }
    fmt::print("\n");
    return state_->failure_count == 0;
  }

 private:
  void wait_for_barrier() { pthread_barrier_wait(&state_->barrier); }

  template <typename Function>
  void send_steps(std::uint32_t index, Function send_bytes) {
    const std::span source = source_.subspan(index * sender_size_, sender_size_);
    // Takes the page faults before the first step.
    for (std::size_t offset = 0; offset < source.size(); offset += 4096) {
      std::atomic_ref(source[offset]).load();
    }
    for (int step = 0; step < kStepCount; ++step) {
      ++state_->ready_count;
      wait_for_barrier();
      send_bytes(source);
    }
    wait_for_barrier();
  }

  // A step lasts from the senders' start until the receiver has the last byte.
  template <typename Function>
  void receive_steps(Function receive_bytes) {
    for (int step = 1; step <= kStepCount; ++step) {
      while (state_->ready_count != step * sender_count_) {
        usleep(1000);
      }
      std::memset(destination_.data(), 0, destination_.size());
      const auto start_time = std::chrono::steady_clock::now();
      wait_for_barrier();
      receive_bytes();
      const std::chrono::duration<double, std::micro> time =
          std::chrono::steady_clock::now() - start_time;
      fmt::print("{:.0f} ", static_cast<double>(source_.size()) / time.count());
      state_->failure_count +=
          std::memcmp(source_.data(), destination_.data(), source_.size()) != 0 ? 1 : 0;
    }
    wait_for_barrier();
  }

  void run_spray_sender(std::uint32_t index) {
    // One address has too few ports for thousands of endpoints.
    const std::string address = fmt::format("127.3.{}.{}", index / 250, index % 250 + 1);
    spray_options options{};
    options.addresses = address.c_str();
    Endpoint endpoint(options);
    wait_for_barrier();
    const spray_peer peer = endpoint.connect_peer(state_->address);
    send_steps(index, [&](std::span<const std::byte> source) {
      std::vector<spray_write> writes;
      for (std::size_t offset = 0; offset < source.size(); offset += kWriteSize) {
        writes.push_back({peer, state_->key, index * sender_size_ + offset, &source[offset],
                          std::min(kWriteSize, source.size() - offset), 0, 0, 0});
      }
      writes.back().flags = SPRAY_WRITE_WITH_IMMEDIATE;
      endpoint.post_writes(writes);
      for (std::size_t count = 0; count < writes.size(); ++count) {
        state_->failure_count += endpoint.wait_for_completion().status != SPRAY_WRITE_OK ? 1 : 0;
      }
    });
    const spray_counters counters = endpoint.get_counters();
    state_->data_packet_count += counters.data_packets;
    state_->retransmission_count += counters.retransmitted_packets;
    state_->control_packet_count += counters.control_packets;
  }

  void run_spray_receiver() {
    Endpoint endpoint;
    const Region region = endpoint.register_memory(destination_);
    state_->address = endpoint.get_address();
    state_->key = region.get_key();
    wait_for_barrier();
    std::vector<spray_completion> completions(sender_count_);
    receive_steps([&] {
      for (std::size_t count = 0; count < sender_count_ && state_->failure_count == 0;) {
        count += endpoint.poll_completions(completions, std::chrono::seconds{1}).size();
      }
    });
    state_->ack_count = endpoint.get_counters().control_packets;
  }

  void run_tcp_sender(std::uint32_t index) {
    wait_for_barrier();
    const FileDescriptor stream(socket(AF_INET, SOCK_STREAM, 0), "socket");
    check_system_call(connect(stream.get_value(), get_tcp_address(), sizeof(sockaddr_in)),
                      "connect");
    check_system_call(send(stream.get_value(), &index, sizeof(index), 0), "send");
    send_steps(index, [&](std::span<const std::byte> source) {
      while (!source.empty()) {
        source = source.subspan(
            check_system_call(send(stream.get_value(), source.data(), source.size(), 0), "send"));
      }
    });
  }

  // Returns the stream of each sender.
  std::vector<int> accept_tcp_senders() {
    const FileDescriptor listener(socket(AF_INET, SOCK_STREAM, 0), "socket");
    state_->tcp_address.sin_family = AF_INET;
    state_->tcp_address.sin_addr.s_addr = htonl(INADDR_LOOPBACK);
    socklen_t size = sizeof(sockaddr_in);
    check_system_call(bind(listener.get_value(), get_tcp_address(), size), "bind");
    check_system_call(getsockname(listener.get_value(), get_tcp_address(), &size), "getsockname");
    check_system_call(listen(listener.get_value(), SOMAXCONN), "listen");
    wait_for_barrier();
    std::vector<int> streams(sender_count_);
    for (std::uint32_t count = 0; count < sender_count_; ++count) {
      const int stream =
          check_system_call(accept(listener.get_value(), nullptr, nullptr), "accept");
      std::uint32_t index = 0;
      check_system_call(recv(stream, &index, sizeof(index), MSG_WAITALL), "recv");
      streams.at(index) = stream;
    }
    return streams;
  }

  void run_tcp_receiver() {
    const std::vector<int> streams = accept_tcp_senders();
    const FileDescriptor epoll(epoll_create1(0), "epoll_create1");
    for (std::uint32_t index = 0; index < sender_count_; ++index) {
      epoll_event event{EPOLLIN, {.u32 = index}};
      check_system_call(epoll_ctl(epoll.get_value(), EPOLL_CTL_ADD, streams[index], &event),
                        "epoll_ctl");
    }
    receive_steps([&] {
      std::vector<std::size_t> sizes(sender_count_);
      std::array<epoll_event, 64> events{};
      for (std::size_t total_size = 0; total_size < destination_.size();) {
        const int count = check_system_call(
            epoll_wait(epoll.get_value(), events.data(), events.size(), -1), "epoll_wait");
        for (const epoll_event& event : std::span(events).first(count)) {
          const std::uint32_t index = event.data.u32;
          const std::size_t size = check_system_call(
              recv(streams[index], &destination_[index * sender_size_ + sizes[index]],
                   sender_size_ - sizes[index], 0),
              "recv");
          sizes[index] += size;
          total_size += size;
        }
      }
    });
  }

  sockaddr* get_tcp_address() { return reinterpret_cast<sockaddr*>(&state_->tcp_address); }

  bool uses_tcp_;
  std::uint32_t sender_count_;
  std::size_t sender_size_;
  std::span<std::byte> source_;
  SharedState* state_;
  std::vector<std::byte> destination_;
};

}  // namespace
}  // namespace spray

int main(int argument_count, char** arguments) try {
  const std::vector<std::string> words(arguments + 1, arguments + argument_count);
  if (words.size() != 3 || (words[0] != "spray" && words[0] != "tcp") || std::stoi(words[1]) < 1 ||
      std::stoi(words[1]) > 16'384 || std::stoi(words[2]) < 1) {
    throw std::invalid_argument("expected a transport, 1 to 16,384 senders and at least 1 MiB");
  }
  return spray::Incast(words[0] == "tcp", std::stoi(words[1]), std::stoull(words[2]) << 20)
                 .run_steps()
             ? 0
             : 1;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\nusage: udp_incast spray|tcp SENDER_COUNT TOTAL_MEBIBYTES\n",
               error.what());
  return 2;
}
