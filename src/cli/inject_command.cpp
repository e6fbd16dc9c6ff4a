
#include "base/terminal.hpp"
#include "cli/cluster_options.hpp"
#include "cluster/coordinator/client.hpp"
#include "net/channel/authentication.hpp"

namespace spray::cli {
namespace {

class InjectCommand : public Command {
 public:
  std::vector<Option> declare_options() override {
    return {declare_run_argument(run_),
            {.name = "KEY=VALUE",
             .target = &assignments_,
             .help = "The keys of a [[fault]] table; a start in the past means now",
             .is_required = true},
            declare_token_file_option(token_file_)};
  }

  ExitStatus execute() override {
    print_output("{}",
                 cluster::inject_fault(run_, cluster::load_secret(token_file_), assignments_));
    return ExitStatus::kSuccess;
  }

 private:
  std::string run_;
  std::vector<std::string> assignments_;
  std::filesystem::path token_file_;
};

const CommandRegistration<InjectCommand> kInjectRegistration{
    {.name = "inject",
     .summary = "Add a fabric fault to a running simulation with workers",
     .examples = "spray inject results target=plane plane=3 kind=down duration=1ms"}};

}  // namespace
}  // namespace spray::cli
