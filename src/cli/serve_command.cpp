#include <unistd.h>

#include <array>
#include <cerrno>
#include <climits>
#include <cstdio>
#include <cstdlib>
#include <system_error>

#include "base/terminal.hpp"
#include "cli/cluster_options.hpp"
#include "cli/interrupt.hpp"
#include "cli/local_run.hpp"
#include "cli/scenario_options.hpp"
#include "cluster/serve/gateway.hpp"
#include "sim/engine/estimate.hpp"

namespace spray::cli {
namespace {

class ServeCommand : public Command {
 public:
  ~ServeCommand() override {
    if (is_output_temporary_) {
      std::error_code ignored_error;
      std::filesystem::remove_all(output_directory_, ignored_error);
    }
  }

  std::vector<Option> declare_options() override {
    std::vector<Option> options =
        cluster_options_.declare_options(scenario_options_.declare_options(
            {{"--output", &output_directory_, "DIR",
              "Directory for the results of the scenario's traffic (default: none are kept)"},
             {"--overwrite", &overwrites_, "",
              "Replace an earlier run's results in that directory"}}));
    std::erase_if(options, [](const Option& option) { return option.name == "--resume"; });
    std::ranges::find(options, "--listen", &Option::name)->help =
        "Accept clients and workers at this address (default: a free port on 127.0.0.1)";
    return options;
  }

  ExitStatus execute() override {
    const std::string scenario_text = scenario_options_.read_scenario_text();
    const engine::Model model(scenario_options_.load_scenario(scenario_text));
    if (cluster_options_.expected_worker_count == 0) {
      cluster_options_.local_worker_count = std::max(cluster_options_.local_worker_count, 1U);
      if (cluster_options_.listen_address.empty()) {
        cluster_options_.listen_address = "127.0.0.1:0";
      }
    }
    cluster::CoordinatorOptions options =
        cluster_options_.make_coordinator_options(scenario_options_.thread_count, overwrites_);
    if (options.local_worker_count == options.expected_worker_count) {
      check_memory_size(scenario_options_.path, engine::estimate_memory_size(model, 1));
    }
    options.interrupt_flag = &install_interrupt_handler();
    if (output_directory_.empty()) {
      create_temporary_output_directory();
    }
    scenario_options_.check_run_inputs(output_directory_, model.scenario, scenario_text);
    options.output_directory = output_directory_;
    options.make_client_service = [&](cluster::Network& network) {
      return serve::make_gateway(model.scenario, model.topology, options.worker_timeout,
                                 std::bind_front(&cluster::Network::schedule_task, &network));
    };
    options.announce_address = [](cluster::Address address) {
      std::array<char, HOST_NAME_MAX + 1> host_name{};
      if (cluster::is_wildcard_host(address.host) &&
          gethostname(host_name.data(), HOST_NAME_MAX) == 0) {
        address.host = host_name.data();
      }
      print_output("SPRAY_CLUSTER={}\n", cluster::format_address(address));
      static_cast<void>(std::fflush(stdout));
    };
    cluster::run_coordinator(model, options);
    return ExitStatus::kSuccess;
  }

 private:
  void create_temporary_output_directory() {
    std::string path = std::filesystem::temp_directory_path() / "spray-serve-XXXXXX";
    if (mkdtemp(path.data()) == nullptr) {
      throw std::system_error(errno, std::generic_category(), "cannot create " + path);
    }
    output_directory_ = path;
    is_output_temporary_ = true;
  }

  ScenarioOptions scenario_options_;
  ClusterOptions cluster_options_;
  std::filesystem::path output_directory_;
  bool is_output_temporary_ = false;
  bool overwrites_ = false;
};

const CommandRegistration<ServeCommand> kServeRegistration{
    {.name = "serve",
     .summary = "Run a simulated cluster that programs attach to through libspray",
     .examples = "spray serve scenarios/serve.toml --listen 127.0.0.1:7000 --workers 2"}};

}  // namespace
}  // namespace spray::cli
