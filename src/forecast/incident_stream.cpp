#include "forecast/incident_stream.hpp"

namespace spray::forecast {

IncidentStream::IncidentStream(std::span<const FaultClass> classes) {
  for (std::uint32_t index = 0; index < classes.size(); ++index) {
    sources_.push_back({classes[index].incidents, classes[index].process});
    advance_source(index);
  }
}

ClassifiedIncident IncidentStream::pop_incident() {
  const std::uint32_t fault_class = queue_.top().second;
  queue_.pop();
  const ClassifiedIncident incident{sources_[fault_class].next_incident, fault_class,
                                    popped_count_++};
  advance_source(fault_class);
  return incident;
}

void IncidentStream::advance_source(std::uint32_t fault_class) {
  Source& source = sources_[fault_class];
  std::optional<Incident> incident;
  if (source.process) {
    incident = source.process->draw_incident();
  } else if (!source.incidents.empty()) {
    incident = source.incidents.front();
    source.incidents = source.incidents.subspan(1);
  }
  if (incident) {
    source.next_incident = *incident;
    queue_.emplace(incident->fault.start, fault_class);
  }
}

}  // namespace spray::forecast
