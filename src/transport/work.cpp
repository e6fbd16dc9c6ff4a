#include "transport/work.hpp"

namespace spray::transport {

std::string_view get_status_name(WriteStatus status) {
  constexpr std::array<std::string_view, 6> kNames = {
      "ok", "timeout", "invalid_key", "out_of_bounds", "flushed", "host_crashed"};
  return kNames.at(static_cast<std::size_t>(status));
}

}  // namespace spray::transport
