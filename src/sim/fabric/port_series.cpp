#include "sim/fabric/port_series.hpp"

#include <utility>

namespace spray::fabric {

void keep_deepest_ports(std::vector<PortSeries>& ports, std::size_t count) {
  using Entry = std::pair<decltype(PortSeries{}.compute_depth()), PortSeries*>;
  std::vector<Entry> entries;
  entries.reserve(ports.size());
  for (PortSeries& port : ports) {
    entries.emplace_back(port.compute_depth(), &port);
  }
  const auto get_position = [](const Entry& entry) {
    const Link& link = entry.second->link;
    return std::tuple(link.hop, link.plane, link.leaf, link.peer, link.pod, link.core);
  };
  std::ranges::sort(entries, [&](const Entry& left, const Entry& right) {
    return left.first != right.first ? left.first > right.first
                                     : get_position(left) < get_position(right);
  });
  entries.resize(count == 0 ? entries.size() : std::min(entries.size(), count));
  std::vector<PortSeries> deepest_ports;
  deepest_ports.reserve(entries.size());
  for (const Entry& entry : entries) {
    deepest_ports.push_back(std::move(*entry.second));
  }
  ports = std::move(deepest_ports);
}

}  // namespace spray::fabric
