
#include <system_error>

#include "base/error.hpp"
#include "base/files.hpp"
#include "base/terminal.hpp"
#include "cli/command.hpp"

namespace spray::cli {
namespace {

constexpr std::string_view kStarterScenario =
    R"(# One training step on a small fabric with a gray link. A line that is commented out shows a
# key's default. `spray check FILE` validates this file; `spray run FILE --output DIR` runs it.
#seed = 1

[fabric]                          # A two-tier Clos in each plane.
hosts = 16
#nics_per_host = 8
#planes = 8
#nic_ports = "all-planes"         # Or "one-plane".
#cabling = "sequential"           # Or "rail-optimized".
#nics_per_leaf = 32
#spines = 32                      # Per plane. Fewer than nics_per_leaf: oversubscribed.
#link_rate = "100Gbps"
#link_delay = "1us"
#pods = 1                         # Each is such a Clos. Several need `cores`.
#port_buffer = "128KiB"
#trimming = true                  # With false, a full buffer drops the packet.

[hardware]                        # With preset = "typical", the defaults are those on the right.
#preset = "ideal"
#nic_link_delay_spread = "0ns"    # "200ns": each link adds a fixed draw up to this to link_delay.
#fabric_link_delay_spread = "0ns" # "2us"
#clock_offset = "0ns"             # "1us": each NIC's clock is ahead by a fixed draw up to this.
#nic_latency = "0ns"              # ["600ns", "1.4us"]: to fetch a stripe, and to receive one.
#post_interval = "0ns"            # ["200ns", "1us"]: between two posts of a NIC.

[transport]
#path_label = "source-route"      # Or "entropy".
#path_selection = "adaptive"      # Baselines: "reps", "oblivious", "single-path", "ecmp".
#congestion_control = "adaptive"  # Baselines: "nscc", "dcqcn", "dctcp".
#tail_parity = true
#mtu = 4096
#timeout = "100ms"

[job]
#steps = 1
#step_period = "300ms"            # Or compute_time, which counts from the previous step's end.

[[traffic]]                       # Any number of these; all are posted in every step.
name = "dispatch"                 # Optional.
pattern = "all-to-all"            # Or "ring", "permutation", "incast", "list", or a collective.
size = "1MiB"                     # Or a log-uniform range, ["1MiB", "64MiB"].
#hosts = "all"                    # Or ranges, "0-3,8-11".
#group_size = 0                   # Hosts in a group; 0 is all.
#placement = "contiguous"         # Or "strided", "random".
#jitter = "0us"
#after = []                       # Names of blocks that a NIC finishes before it starts this one.
#compute = "0us"                  # Then it waits this long, or a draw from ["200us", "400us"].
#window = 0                       # Writes that a NIC keeps open; 0 is all.
#priority = "normal"              # Or "high".

# A second block could be:
#   [[traffic]]
#   pattern = "all-reduce"        # Or "all-gather", "reduce-scatter".
#   size = "16MiB"                # Of a collective: each NIC's whole buffer.
#   after = "dispatch"

[[fault]]                         # Any number of these. The link is drawn from the seed.
target = "fabric-link"            # Or "nic-link", "nic", "leaf", "spine", "plane", "host".
kind = "drop"                     # Or "down", "flap", "corrupt", "duplicate", "degrade", "delay".
probability = 0.02
silent = true                     # No link-state signal: the transport has to find the fault.
#at = "0us"
#duration = "forever"

[output]
#bin = "10us"                     # Resolution of throughput.csv.
#watch_nics = []                  # NIC ids with their own rows there, or "all".
)";

class InitCommand : public Command {
 public:
  std::vector<Option> declare_options() override {
    return {{.name = "FILE", .target = &path_, .help = "File to create (default: job.toml)"}};
  }

  ExitStatus execute() override {
    try {
      create_file(path_, kStarterScenario);
    } catch (const std::system_error& error) {
      throw InputError(error.what());
    }
    print_output("Wrote {0}. Run it with: spray run {0} --output results\n", path_.string());
    return ExitStatus::kSuccess;
  }

 private:
  std::filesystem::path path_ = "job.toml";
};

const CommandRegistration<InitCommand> kInitRegistration{
    {.name = "init",
     .summary = "Write a commented starter scenario",
     .examples = "spray init my-job.toml"}};

}  // namespace
}  // namespace spray::cli
