#include "metrics/path_evidence.hpp"

#include <algorithm>

namespace spray::metrics {

void LinkOutages::merge(const LinkOutages& other) {
  loss_count += other.loss_count;
  outage_loss_count += other.outage_loss_count;
  outage_count += other.outage_count;
}

void LeafEvidence::merge(const LeafEvidence& other) {
  for (std::size_t kind = 0; kind < events.size(); ++kind) {
    events.at(kind).merge(other.events.at(kind));
  }
  traffic.resize(std::max(traffic.size(), other.traffic.size()));
  for (std::size_t index = 0; index < other.traffic.size(); ++index) {
    traffic[index].merge(other.traffic[index]);
  }
  outages.merge(other.outages);
  stripes.insert(stripes.end(), other.stripes.begin(), other.stripes.end());
  sampling_period = std::max(sampling_period, other.sampling_period);
}

}  // namespace spray::metrics
