// Both ranks send to each other through the NCCL plug-in. As in NCCL, the first error closes all.

#include <dlfcn.h>

#include <cstdlib>
#include <thread>

#include "base/error.hpp"
#include "host/nccl/abi.hpp"
#include "system/allocation/rank.hpp"

namespace spray::test {
namespace {

using nccl::Result;

const nccl::PluginV11* plugin = nullptr;

void discard_log(nccl::LogLevel /*level*/, unsigned long /*subsystems*/, const char* /*file*/,
                 int /*line*/, const char* /*format*/, ...) {}

class NcclLoad {
 public:
  explicit NcclLoad(Rank& rank) : rank_(rank) {}
  NcclLoad(const NcclLoad&) = delete;
  NcclLoad& operator=(const NcclLoad&) = delete;

  ~NcclLoad() {
    close_object(functions_.close_sender, sends_.connection);
    close_object(functions_.close_receiver, receives_.connection);
    rank_.protect_buffers();
    close_object(functions_.close_listener, listener_);
    close_object(plugin->finalize, context_);
  }

  bool connect_ranks() {
    std::array<std::byte, nccl::kHandleSize> handle{};
    bool is_healthy =
        plugin->initialize(&context_, 1, nullptr, discard_log, nullptr) == Result::kSuccess &&
        plugin->listen(context_, 0, handle.data(), &listener_) == Result::kSuccess &&
        rank_.exchange_value(handle);
    while (is_healthy && (sends_.connection == nullptr || receives_.connection == nullptr)) {
      is_healthy =
          !rank_.has_peer_finished() &&
          (sends_.connection != nullptr ||
           plugin->connect(context_, 0, handle.data(), &sends_.connection, nullptr) ==
               Result::kSuccess) &&
          (receives_.connection != nullptr ||
           functions_.accept(listener_, &receives_.connection, nullptr) == Result::kSuccess);
      std::this_thread::yield();
    }
    return is_healthy;
  }

  void exchange_messages() {
    while (sends_.done_count < kMessageCount || receives_.done_count < kMessageCount) {
      if (!post_receive() || !post_send() || !post_send() || !test_request(sends_) ||
          !test_request(receives_)) {
        return;
      }
      std::this_thread::yield();
    }
    rank_.record_success();
    rank_.wait_for_peer();
  }

 private:
  struct Direction {
    void* connection = nullptr;
    std::array<void*, kMessageCount> requests{};
    std::size_t posted_count = 0;
    std::size_t done_count = 0;

    [[nodiscard]] bool can_post() const {
      return posted_count < std::min(kMessageCount, done_count + 8);
    }
    bool record_post(Result result, void* request) {
      if (result == Result::kSuccess && request != nullptr) {
        requests[posted_count++] = request;
      }
      return result == Result::kSuccess;
    }
  };

  static void close_object(Result (*close)(void*), void* object) {
    if (object != nullptr) {
      close(object);
    }
  }

  // These return false at an error.
  bool post_send() {
    if (!sends_.can_post()) {
      return true;
    }
    const std::span bytes = rank_.get_message(sends_.posted_count);
    void* request = nullptr;
    const Result result = functions_.post_send(sends_.connection, bytes.data(), bytes.size(), 0,
                                               nullptr, nullptr, &request);
    return sends_.record_post(result, request);
  }

  bool post_receive() {
    if (!receives_.can_post()) {
      return true;
    }
    const std::size_t number = receives_.posted_count;
    void* buffer = rank_.get_slot(number).data();
    std::size_t size = kSlotSize;
    int peer_rank = 1 - rank_.get_index();
    void* registration = nullptr;
    void* request = is_polled(number) ? reinterpret_cast<void*>(nccl::kPolledPayload) : nullptr;
    const Result result = functions_.post_receive(receives_.connection, 1, &buffer, &size,
                                                  &peer_rank, &registration, nullptr, &request);
    return receives_.record_post(result, request);
  }

  bool test_request(Direction& direction) {
    const std::size_t number = direction.done_count;
    int is_done = 0;
    int size = 0;
    if (number < direction.posted_count &&
        functions_.test_request(direction.requests[number], &is_done, &size) != Result::kSuccess) {
      return false;
    }
    direction.done_count += is_done;
    if (is_done != 0 && &direction == &receives_) {
      rank_.check_received_message(number, size);
    } else if (is_done != 0 && size == kSlotSize && !is_polled(number)) {
      rank_.check_sent_message(number);  // Any other message may still be buffered.
    }
    return true;
  }

  static bool is_polled(std::size_t number) { return number % 4 == 0; }

  Rank& rank_;
  const nccl::ConnectionFunctions& functions_ = plugin->functions;
  void* context_ = nullptr;
  void* listener_ = nullptr;
  Direction sends_;
  Direction receives_;
};

}  // namespace

void load_nccl_plugin() {
  setenv("SPRAY_ADDRESSES", "127.0.0.1", 1);
  plugin = static_cast<const nccl::PluginV11*>(
      dlsym(dlopen(SPRAY_NCCL_PLUGIN, RTLD_NOW | RTLD_LOCAL), "ncclNetPlugin_v11"));
  SPRAY_CHECK(plugin != nullptr);
}

void run_nccl_load(Rank& rank) {
  if (NcclLoad load(rank); load.connect_ranks()) {
    load.exchange_messages();
  }
}

}  // namespace spray::test
