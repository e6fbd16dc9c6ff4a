#include "net/channel/handshake_limiter.hpp"

#include <sys/resource.h>

#include <algorithm>
#include <map>

namespace spray::cluster {
namespace {

std::size_t get_max_handshake_count() {
  // Four for each of 1,000 workers that connect at the same moment.
  constexpr rlim_t kMaxCount = 4096;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return std::clamp<rlim_t>(limit.rlim_cur / 4, 1, kMaxCount);
}

}  // namespace

void HandshakeLimiter::add_channel(const std::shared_ptr<TcpChannel>& channel) {
  channels_.emplace_back(channel);
  std::erase_if(channels_, [](const auto& entry) {
    const auto candidate = entry.lock();
    return !candidate || !candidate->is_in_handshake();
  });
  if (channels_.size() <= get_max_handshake_count()) {
    return;
  }
  std::map<std::string, std::size_t> counts_by_host;
  for (const auto& entry : channels_) {
    ++counts_by_host[entry.lock()->get_remote_host()];
  }
  const auto get_host_count = [&](const auto& entry) {
    return counts_by_host[entry.lock()->get_remote_host()];
  };
  std::ranges::max_element(channels_, {}, get_host_count)->lock()->close();
}

}  // namespace spray::cluster
