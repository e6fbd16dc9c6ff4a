#include "cli/cluster_options.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <initializer_list>

#include "base/error.hpp"
#include "base/machine.hpp"
#include "cli/interrupt.hpp"
#include "net/channel/authentication.hpp"
#include "scenario/quantity.hpp"
#include "scenario/text.hpp"

namespace spray::cli {
namespace {

constexpr std::uint32_t kMaxWorkerCount = 4096;
constexpr cluster::Milliseconds kMinWorkerTimeout{100};

// `names` follow the enumerators of `Mode`, and the first is the default.
template <typename Mode>
Mode parse_mode(std::string_view option, const std::string& text,
                std::initializer_list<std::string_view> names) {
  const auto* const name =
      text.empty() ? names.begin() : std::ranges::find(names, convert_to_lowercase(text));
  if (name == names.end()) {
    throw_option_error(
        option, text,
        fmt::format("expected {} or {}", fmt::join(names.begin(), names.end() - 1, ", "),
                    *(names.end() - 1)));
  }
  return static_cast<Mode>(name - names.begin());
}

}  // namespace

cluster::Milliseconds parse_wall_duration(std::string_view option, const std::string& text,
                                          cluster::Milliseconds default_value) {
  return text.empty() ? default_value
                      : std::chrono::ceil<cluster::Milliseconds>(
                            parse_option_value(option, text, parse_duration));
}

Option declare_token_file_option(std::filesystem::path& token_file) {
  return {"--token-file", &token_file, "FILE",
          "File with the cluster's secret (default: $SPRAY_TOKEN)"};
}

Option declare_run_argument(std::string& run) {
  return {.name = "RUN",
          .target = &run,
          .help = "The run's output directory, or its coordinator's HOST:PORT",
          .is_required = true};
}

std::vector<Option> ClusterOptions::declare_options(std::vector<Option> options) {
  options.insert(
      options.end(),
      {{"--workers", &local_worker_count, "N", "Start N worker processes on this machine", false, 1,
        kMaxWorkerCount},
       {"--listen", &listen_address, "HOST:PORT", "Accept workers at this address"},
       {"--expect-workers", &expected_worker_count, "N",
        "With --listen: start once N workers have joined", false, 1, kMaxWorkerCount},
       {"--resume", &resumes, "", "Continue the run in the output directory, or start it"},
       {"--single-coordinator", &is_single_coordinator, "",
        "No other output directory has this run: finish it without a majority of its workers"},
       declare_token_file_option(token_file),
       {"--routing", &routing, "MODE",
        "Paths between workers: auto (default), direct, grid, cube or dragonfly"},
       {"--pipelining", &pipelining, "MODE",
        "Overlap the exchange with half windows: auto (default, if it is faster), on or off"},
       {"--use-all-workers", &uses_all_workers, "",
        "Give slow workers a leaf too, instead of keeping them as spares"},
       {"--recovery", &recovery, "MODE",
        "Response to a lost worker: replay (default), replicas, rollback or survivors"},
       {"--spares", &spare_count, "N", "Keep N workers without leaves (default: one in 64)", false,
        0, kMaxWorkerCount},
       {"--checkpoint-interval", &checkpoint_interval, "TIME",
        "Wall time between checkpoints; 0s: none (default: 8s with a spare, else 16s; more if they "
        "are slow)"},
       {"--worker-timeout", &worker_timeout, "TIME",
        "Silence after which a worker is lost (default: 6s)"},
       {"--join-timeout", &join_timeout, "TIME",
        "Longest wait for workers, at the start or after losing them (default: 600s)"}});
  return options;
}

bool ClusterOptions::uses_workers() const {
  return local_worker_count != 0 || expected_worker_count != 0 || resumes || uses_all_workers ||
         spare_count ||
         !(listen_address + routing + pipelining + recovery + checkpoint_interval + worker_timeout +
           join_timeout)
              .empty();
}

cluster::CoordinatorOptions ClusterOptions::make_coordinator_options(
    std::optional<std::uint32_t> thread_count, bool overwrites) const {
  if (resumes && overwrites) {
    throw InputError("--resume and --overwrite exclude each other");
  }
  if (listen_address.empty() && expected_worker_count != 0) {
    throw InputError("--expect-workers requires --listen");
  }
  if (!listen_address.empty() && expected_worker_count + local_worker_count == 0) {
    throw InputError("--listen requires --expect-workers or --workers");
  }
  cluster::CoordinatorOptions options;
  options.open_mode = resumes      ? cluster::OpenMode::kResume
                      : overwrites ? cluster::OpenMode::kOverwrite
                                   : cluster::OpenMode::kCreate;
  options.resumes = resumes;
  options.is_single_coordinator = is_single_coordinator;
  options.expects_successor = is_interrupted_by_sigterm;
  if (!listen_address.empty()) {
    options.listen_address = cluster::parse_address(listen_address, "--listen");
    options.replicates_record = true;
    options.secret = cluster::load_secret(token_file);
  }
  options.local_worker_count = std::max(local_worker_count, listen_address.empty() ? 1U : 0U);
  options.expected_worker_count = std::max(expected_worker_count, options.local_worker_count);
  options.local_thread_count = thread_count.value_or(
      std::max(1U, get_usable_core_count() / std::max(1U, options.local_worker_count)));
  options.plan_policy = {
      parse_mode<cluster::RoutingMode>("--routing", routing,
                                       {"auto", "direct", "grid", "cube", "dragonfly"}),
      uses_all_workers,
      parse_mode<cluster::RecoveryMode>("--recovery", recovery,
                                        {"replay", "replicas", "rollback", "survivors"}),
      spare_count};
  options.plan_policy.pipelining_mode =
      parse_mode<cluster::PipeliningMode>("--pipelining", pipelining, {"auto", "on", "off"});
  if (!checkpoint_interval.empty()) {
    options.checkpoint_interval =
        parse_wall_duration("--checkpoint-interval", checkpoint_interval, {});
  }
  options.join_timeout = parse_wall_duration("--join-timeout", join_timeout, options.join_timeout);
  options.worker_timeout =
      parse_wall_duration("--worker-timeout", worker_timeout, options.worker_timeout);
  if (options.worker_timeout < kMinWorkerTimeout) {
    throw_option_error("--worker-timeout", worker_timeout,
                       fmt::format("expected at least {}ms", kMinWorkerTimeout.count()));
  }
  return options;
}

}  // namespace spray::cli
