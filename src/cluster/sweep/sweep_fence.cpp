#include "cluster/sweep/sweep_fence.hpp"

#include "net/channel/authentication.hpp"
#include "store/saved_scenario.hpp"

namespace spray::sweep {
namespace {

// Only tells sweeps apart. Each run's record has the checksum of its whole scenario.
std::uint64_t compute_plan_checksum(const Sweep& sweep) {
  std::vector<std::vector<std::string>> overrides;
  overrides.reserve(sweep.plan.points.size());
  for (const SweepPoint& point : sweep.plan.points) {
    overrides.push_back(point.overrides);
  }
  return cluster::compute_checksum(cluster::serialize_values(
      overrides, sweep.plan.seeds,
      store::compute_scenario_checksum(sweep.load_scenario(sweep.runs.front()))));
}

}  // namespace

// The sweep's directory stores no id, so every resume finds the record as for a lost directory.
SweepFence::SweepFence(const Sweep& sweep, const std::filesystem::path& directory, bool resumes)
    : survey_({cluster::generate_id(), cluster::compute_directory_id(directory),
               compute_plan_checksum(sweep), "sweep", /*is_directory_lost=*/resumes}) {}

void SweepFence::add_worker(const cluster::JoinRequest& request) {
  if (!record_) {
    survey_.add_worker(request.worker.id, request.records);
    return;
  }
  for (const cluster::RecordCopy& copy : request.records) {
    require_latest_epoch(*record_, copy.record.key, copy.record.version.fencing_epoch);
  }
}

void SweepFence::handle_notice(const cluster::FencingNotice& notice) const {
  if (record_) {
    require_latest_epoch(*record_, notice.key, notice.fencing_epoch);
  }
}

bool SweepFence::choose_epoch() {
  if (record_) {
    return false;
  }
  record_ = survey_.make_successor_record(survey_.select_key(),
                                          cluster::draw_fencing_epoch(survey_.get_max_epoch()));
  return true;
}

}  // namespace spray::sweep
