// The receiver is another process, whose memory is shared so that the test can read it afterwards.

#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "host/udp/datagram.hpp"
#include "support/api_host.hpp"
#include "system/udp/relay.hpp"

namespace spray::udp {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kWriteSize = 64 << 10;
constexpr std::size_t kWriteCount = 128;
constexpr spray_key kKey = 0x5eed;

// One plane, so that a restart can take over the only port.
spray_options make_options(std::uint32_t timeout_ms = 0) {
  spray_options options{};
  options.plane_count = 1;
  options.mtu = 4096;
  options.timeout_ms = timeout_ms;
  return options;
}

// Forks on construction, which must precede the test's first endpoint.
class ReceiverProcess {
 public:
  ReceiverProcess()
      : shared_(new (mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE,
                          MAP_SHARED | MAP_ANONYMOUS, -1, 0)) SharedState),
        process_(fork()) {
    if (process_ == 0) {
      run_child();
    }
  }
  ReceiverProcess(const ReceiverProcess&) = delete;
  ReceiverProcess& operator=(const ReceiverProcess&) = delete;
  ~ReceiverProcess() {
    kill_process();
    munmap(shared_, sizeof(SharedState));
  }

  spray_address open_endpoint(std::uint16_t port = 0) {
    shared_->port = port;
    shared_->phase = Phase::kOpening;
    wait_for_phase(Phase::kOpen);
    return shared_->address;
  }

  void pause_process() const {
    kill(process_, SIGSTOP);
    waitpid(process_, nullptr, WUNTRACED);
  }
  void resume_process() const { kill(process_, SIGCONT); }

  void kill_process() {
    if (process_ > 0) {
      kill(process_, SIGKILL);
      waitpid(std::exchange(process_, 0), nullptr, 0);
    }
  }

  [[nodiscard]] std::span<const std::byte> get_memory() const { return shared_->memory; }
  [[nodiscard]] std::uint64_t get_stray_count() const { return shared_->stray_count; }

 private:
  enum class Phase : std::uint8_t { kForked, kOpening, kOpen };

  struct SharedState {
    std::atomic<Phase> phase = Phase::kForked;
    std::atomic<std::uint64_t> stray_count = 0;
    std::uint16_t port = 0;
    spray_address address{};
    std::array<std::byte, kWriteSize * kWriteCount> memory;
  };

  void wait_for_phase(Phase phase) const {
    const auto deadline = std::chrono::steady_clock::now() + test::kTestTimeout;
    while (shared_->phase != phase) {
      if (std::chrono::steady_clock::now() > deadline) {
        throw std::runtime_error("the other process did not reach the next phase in time");
      }
      std::this_thread::sleep_for(1ms);
    }
  }

  [[noreturn]] void run_child() noexcept {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    wait_for_phase(Phase::kOpening);
    spray_options options = make_options();
    // No other process binds this address, so a killed receiver's port stays free for its
    // successor.
    const std::string address = make_process_loopback_address(getppid());
    options.addresses = address.c_str();
    options.port = shared_->port;
    Endpoint endpoint(options);
    const Region region = endpoint.register_memory(shared_->memory, kKey);
    shared_->address = endpoint.get_address();
    shared_->phase = Phase::kOpen;
    while (true) {
      shared_->stray_count = endpoint.get_counters().stray_datagrams;
      std::this_thread::sleep_for(5ms);
    }
  }

  SharedState* shared_;
  pid_t process_;
};

class ProcessFailureTest : public testing::Test {
 protected:
  void post_writes(test::Host& sender, std::size_t begin, std::size_t end) {
    for (std::size_t index = begin; index < end; ++index) {
      sender.endpoint.post_write(
          test::make_write(peer_, kKey, index * kWriteSize, get_block(source_, index)));
    }
  }

  static std::span<const std::byte> get_block(std::span<const std::byte> bytes, std::size_t index) {
    return bytes.subspan(index * kWriteSize, kWriteSize);
  }

  // Kills the receiver among outstanding writes, calls `restart`, and checks every status.
  template <typename Restart>
  void check_kill(Restart restart, std::uint32_t timeout_ms = 1000) {
    test::Host sender(0, make_options(timeout_ms));
    peer_ = sender.endpoint.connect_peer(address_);
    post_writes(sender, 0, kWriteCount - 1);
    std::vector statuses = sender.wait_for_statuses(4);
    receiver_.kill_process();
    restart();
    post_writes(sender, kWriteCount - 1, kWriteCount);
    std::ranges::copy(sender.wait_for_statuses(kWriteCount - 4), std::back_inserter(statuses));

    const auto is_ok = [](spray_write_status status) { return status == SPRAY_WRITE_OK; };
    EXPECT_TRUE(std::ranges::is_partitioned(statuses, is_ok));
    EXPECT_THAT(statuses, testing::Contains(SPRAY_WRITE_TIMEOUT));
    for (std::size_t index = 0; index < kWriteCount && is_ok(statuses[index]); ++index) {
      EXPECT_TRUE(
          std::ranges::equal(get_block(receiver_.get_memory(), index), get_block(source_, index)))
          << "write " << index << " is a false success";
    }
  }

  ReceiverProcess receiver_;
  ReceiverProcess restarted_receiver_;
  const spray_address address_ = receiver_.open_endpoint();
  const std::vector<std::byte> source_ = test::generate_bytes(kWriteSize * kWriteCount, 1);
  spray_peer peer_ = 0;
};

TEST_F(ProcessFailureTest, KillGivesErrorAndNoFalseSuccess) {
  check_kill([] {});
}

TEST_F(ProcessFailureTest, RestartOnSamePortWithSameKeyTakesNoStalePacket) {
  check_kill([&] { restarted_receiver_.open_endpoint(decode_address(address_)->ports[0]); });

  EXPECT_TRUE(test::is_zero(restarted_receiver_.get_memory()));
  EXPECT_GT(restarted_receiver_.get_stray_count(), 0);
}

// The timeout exceeds kTestTimeout.
TEST_F(ProcessFailureTest, KillDoesNotCostTheTimeout) {
  check_kill([] {}, 900'000);
}

TEST_F(ProcessFailureTest, SlowRestartDoesNotCostTheTimeout) {
  check_kill([&] { restarted_receiver_.open_endpoint(decode_address(address_)->ports[0]); },
             900'000);
}

TEST_F(ProcessFailureTest, PauseOfReceiverIsNotReadAsLoss) {
  test::Host sender(0, make_options(30'000));
  peer_ = sender.endpoint.connect_peer(address_);
  receiver_.pause_process();
  post_writes(sender, 0, 1);
  std::this_thread::sleep_for(300ms);
  receiver_.resume_process();

  EXPECT_THAT(sender.wait_for_statuses(1), testing::Each(SPRAY_WRITE_OK));
  EXPECT_EQ(sender.endpoint.get_counters().retransmitted_packets, 0);
}

}  // namespace
}  // namespace spray::udp
