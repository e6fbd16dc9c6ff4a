#include "analysis/suspects/path_evidence.hpp"

#include <algorithm>
#include <iterator>

namespace spray::metrics {
namespace {

template <typename Entry>
void append_log(std::vector<Entry>& log, const std::vector<Entry>& entries) {
  std::copy_n(entries.begin(), std::min(entries.size(), kMaxLoggedStripeCount - log.size()),
              std::back_inserter(log));
}

}  // namespace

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
  append_log(departures, other.departures);
  append_log(receipts, other.receipts);
  logging_period = std::max(logging_period, other.logging_period);
}

}  // namespace spray::metrics
