#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>

#include "cli/cluster_options.hpp"
#include "cli/scenario_options.hpp"
#include "cluster/system/heap.hpp"
#include "cluster/system/process.hpp"
#include "cluster/worker/worker.hpp"
#include "net/channel/authentication.hpp"
#include "scenario/text.hpp"

namespace spray::cli {
namespace {

class WorkerCommand : public Command {
 public:
  std::vector<Option> declare_options() override {
    return {{"--join", &coordinator_addresses_, "HOST:PORT",
             "The coordinator's address, or a comma-separated list to try in turn", true},
            {"--zone", &options_.zone, "NAME",
             "This machine's failure domain, such as its rack; copies of checkpoints go to another "
             "one"},
            {"--listen", &listen_address_, "HOST:PORT",
             "Accept other workers at this address (default: any free port)"},
            {"--advertise", &options_.advertised_host, "HOST",
             "The name under which other workers reach this one (default: its address as the "
             "coordinator sees it)"},
            {"--threads", &thread_count_, "N", "Simulation threads (default: all permitted cores)",
             false, 1, kMaxThreadCount},
            {"--state-dir", &options_.state_directory, "DIR",
             "Directory for checkpoints (default: spray-state-UID in the temporary directory)"},
            declare_token_file_option(token_file_),
            {"--join-timeout", &join_timeout_, "TIME",
             "Longest wait for a coordinator, at the start or after losing it (default: 600s)"}};
  }

  ExitStatus execute() override {
    for (const std::string_view text : split_tokens(coordinator_addresses_, ", \t\r\n")) {
      if (options_.coordinator_addresses.emplace_back(cluster::parse_address(text, "--join"))
              .port == 0) {
        throw_option_error("--join", coordinator_addresses_, "expected a port other than 0");
      }
    }
    if (options_.coordinator_addresses.empty()) {
      throw_option_error("--join", coordinator_addresses_, "expected HOST:PORT");
    }
    // An IPv6 address has two colons or more.
    if (std::ranges::count(options_.advertised_host, ':') == 1 ||
        options_.advertised_host.find_first_of("[]") != std::string::npos) {
      throw_option_error("--advertise", options_.advertised_host,
                         "expected a host without a port or brackets; --listen sets the port");
    }
    if (!listen_address_.empty()) {
      options_.listen_address = cluster::parse_address(listen_address_, "--listen");
    }
    options_.thread_count = thread_count_.value_or(get_usable_core_count());
    options_.secret = cluster::load_secret(token_file_);
    options_.join_timeout =
        parse_wall_duration("--join-timeout", join_timeout_, options_.join_timeout);
    if (getpid() == 1) {  // Process 1 of a container ignores a signal that has no handler.
      std::signal(SIGTERM, [](int) { std::_Exit(static_cast<int>(ExitStatus::kRunFailed)); });
    }
    cluster::retain_freed_memory(options_.thread_count);
    const cluster::WorkerRestarter restarter;
    options_.hang_policy = {[restarter](const std::string& description) {
                              restarter.restart_process(description);
                              std::_Exit(static_cast<int>(ExitStatus::kRunFailed));
                            },
                            restarter.get_restart_count()};
    cluster::run_worker(options_);
    return ExitStatus::kSuccess;
  }

 private:
  cluster::WorkerOptions options_;
  std::string coordinator_addresses_;
  std::string listen_address_;
  std::optional<std::uint32_t> thread_count_;
  std::filesystem::path token_file_;
  std::string join_timeout_;
};

const CommandRegistration<WorkerCommand> kWorkerRegistration{
    {.name = "worker",
     .summary = "Serve `spray run --listen` or `spray sweep --listen`",
     .examples = "spray worker --join head:7000 --token-file token --state-dir /var/tmp/spray"}};

}  // namespace
}  // namespace spray::cli
