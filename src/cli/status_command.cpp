
#include "base/terminal.hpp"
#include "cli/cluster_options.hpp"
#include "cluster/coordinator/client.hpp"
#include "net/channel/authentication.hpp"

namespace spray::cli {
namespace {

class StatusCommand : public Command {
 public:
  std::vector<Option> declare_options() override {
    return {declare_run_argument(run_), declare_token_file_option(token_file_)};
  }

  ExitStatus execute() override {
    print_output("{}", cluster::query_status(run_, cluster::load_secret(token_file_)));
    return ExitStatus::kSuccess;
  }

 private:
  std::string run_;
  std::filesystem::path token_file_;
};

const CommandRegistration<StatusCommand> kStatusRegistration{
    {.name = "status",
     .summary = "Show the progress and the workers of a run or a sweep with workers",
     .examples = "spray status results\nspray status head:7000 --token-file token"}};

}  // namespace
}  // namespace spray::cli
