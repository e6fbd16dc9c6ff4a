// Both ranks write to each other through libspray, and repeat a post that has failed.

#include "support/api_host.hpp"
#include "system/allocation/rank.hpp"

namespace spray::test {
namespace {

constexpr spray_key kKey = 0x5eed;

class ApiLoad {
 public:
  ApiLoad(Rank& rank, spray_endpoint* endpoint, spray_peer peer)
      : rank_(rank), endpoint_(endpoint), peer_(peer) {}

  void exchange_writes() {
    constexpr std::array<std::size_t, 7> kBatchSizes = {1, 2, 16, 3, 1, kMaxBatchSize, 5};
    for (std::size_t round = 0; error_count_ < kMaxErrorCount; ++round) {
      const bool has_peer_finished = rank_.has_peer_finished();
      if (!has_failed_write_ && posted_count_ - completed_count_ < kMaxBatchSize) {
        post_batch(kBatchSizes[round % kBatchSizes.size()]);
      }
      // The progress thread takes over during the longer wait.
      const bool has_completion = poll_completions(round % 3 == 0 ? 2'000'000 : 0);
      if (completed_count_ != (has_failed_write_ ? posted_count_ : kMessageCount)) {
        continue;
      }
      if (!has_failed_write_ && received_count_ == kMessageCount) {
        rank_.record_success();
        return;
      }
      if (has_failed_write_ || (has_peer_finished && !has_completion)) {
        return;
      }
    }
  }

 private:
  static constexpr std::size_t kMaxBatchSize = 48;

  void post_batch(std::size_t max_count) {
    std::array<spray_write, kMaxBatchSize> writes{};
    const std::size_t count = std::min(max_count, kMessageCount - posted_count_);
    for (std::size_t index = 0; index < count; ++index) {
      const std::size_t number = posted_count_ + index;
      writes[index] = make_write(peer_, kKey, number * kSlotSize, rank_.get_message(number),
                                 static_cast<std::uint32_t>(number));
    }
    if (spray_post_writes(endpoint_, writes.data(), count) == SPRAY_SUCCESS) {
      posted_count_ += count;
    } else {
      ++error_count_;
    }
  }

  bool poll_completions(std::int64_t timeout_ns) {
    std::array<spray_completion, 32> completions{};
    std::size_t count = 0;
    if (spray_poll_completions(endpoint_, completions.data(), completions.size(), timeout_ns,
                               &count) != SPRAY_SUCCESS) {
      ++error_count_;
    }
    for (const spray_completion& completion : std::span(completions).first(count)) {
      handle_completion(completion);
    }
    return count != 0;
  }

  void handle_completion(const spray_completion& completion) {
    if (completion.kind == SPRAY_COMPLETION_RECEIVE) {
      rank_.check_promise(completion.immediate == received_count_++, "a duplicate or a gap",
                          completion.immediate);
      rank_.check_received_message(completion.immediate, completion.size);
      return;
    }
    rank_.check_promise(completed_count_ < posted_count_ && completion.context == completed_count_,
                        "a send completion out of order, or of a failed post", completion.context);
    ++completed_count_;
    if (completion.status == SPRAY_WRITE_OK) {
      rank_.check_promise(!has_failed_write_, "a success after a failure", completion.context);
      rank_.check_sent_message(completion.context);
    } else {
      has_failed_write_ = true;
    }
  }

  Rank& rank_;
  spray_endpoint* endpoint_;
  spray_peer peer_;
  std::size_t posted_count_ = 0;
  std::size_t completed_count_ = 0;
  std::size_t received_count_ = 0;
  int error_count_ = 0;
  bool has_failed_write_ = false;
};

}  // namespace

void run_api_load(Rank& rank) {
  spray_endpoint* endpoint = nullptr;
  spray_address address{};
  spray_peer peer = 0;
  const std::span region = rank.get_region();
  if (spray_open_endpoint(nullptr, &endpoint) == SPRAY_SUCCESS &&
      spray_get_address(endpoint, &address) == SPRAY_SUCCESS &&
      spray_register_memory_with_key(endpoint, region.data(), region.size(), kKey) ==
          SPRAY_SUCCESS &&
      rank.exchange_value(address) &&
      spray_connect_peer(endpoint, &address, &peer) == SPRAY_SUCCESS) {
    ApiLoad(rank, endpoint, peer).exchange_writes();
    rank.check_promise(spray_revoke_memory(endpoint, kKey) == SPRAY_SUCCESS, "a failed revocation",
                       0);
  }
  spray_close_endpoint(endpoint);
  rank.protect_buffers();
}

}  // namespace spray::test
