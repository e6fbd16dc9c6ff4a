#include "fuzz/minimizer.hpp"

#include <algorithm>
#include <vector>

namespace spray::fuzz {
namespace {

// Collects valid variants of a scenario, each simpler in one respect.
class Variants {
 public:
  explicit Variants(const Scenario& original) : original_(&original) {}

  template <typename Edit>
  void add_variant(Edit edit) {
    Scenario variant = *original_;
    edit(variant);
    if (variant != *original_) {
      variants_.push_back(std::move(variant));
    }
  }

  template <typename Edit>
  void add_block_variant(std::size_t index, Edit edit) {
    add_variant([&](Scenario& scenario) {
      TrafficBlock& block = scenario.traffic[index];
      edit(block);
      if (block.is_collective()) {
        block.round_count = block.count_collective_rounds(block.get_full_group_size());
      }
    });
  }

  std::vector<Scenario> take_variants() { return std::move(variants_); }

 private:
  const Scenario* original_;
  std::vector<Scenario> variants_;
};

void add_block_variants(const TrafficBlock& original, std::size_t index, Variants& variants) {
  const auto add_variant = [&](auto edit) { variants.add_block_variant(index, edit); };
  add_variant([](TrafficBlock& block) { block.start = block.jitter = Picoseconds{0}; });
  add_variant([](TrafficBlock& block) { block.predecessors.clear(); });
  add_variant([](TrafficBlock& block) { block.compute = {}; });
  add_variant([](TrafficBlock& block) { block.window = 0; });
  add_variant([](TrafficBlock& block) { block.priority = {}; });
  add_variant([](TrafficBlock& block) { block.skew = 0.0; });
  add_variant([](TrafficBlock& block) { block.overlaps = false; });
  add_variant([](TrafficBlock& block) { block.round_count = (block.round_count + 1) / 2; });
  add_variant([](TrafficBlock& block) { block.write_count = (block.write_count + 1) / 2; });
  add_variant(
      [](TrafficBlock& block) { block.min_size = block.max_size = (block.max_size + 1) / 2; });
  if (original.has_graph()) {
    add_variant([](TrafficBlock& block) { block.iteration_count = 1; });
    add_variant([](TrafficBlock& block) { block.intra_host_rate = 0; });
    add_variant([](TrafficBlock& block) { block.stragglers.clear(); });
  } else if (original.pattern == TrafficPattern::kIncast) {
    add_variant([](TrafficBlock& block) { block.sender_count = (block.sender_count + 1) / 2; });
  } else if (original.pattern != TrafficPattern::kList) {
    if (const std::vector<std::uint32_t> hosts = original.hosts.list_hosts(); hosts.size() > 2) {
      add_variant([&](TrafficBlock& block) { block.hosts = HostSet(std::span(hosts).subspan(1)); });
      add_variant([&](TrafficBlock& block) {
        block.hosts = HostSet(std::span(hosts).first(hosts.size() - 1));
      });
    }
  } else if (original.trigger_count != 0) {
    add_variant([](TrafficBlock& block) {
      block.trigger_count = 0;
      for (ListedWrite& row : block.listed_writes) {
        row = {row.source, row.destination, row.size, row.start};
      }
      std::sort(block.listed_writes.begin(), block.listed_writes.end());
    });
  } else if (original.listed_writes.size() > 1) {
    for (std::size_t row = 0; row < original.listed_writes.size(); ++row) {
      add_variant([&](TrafficBlock& block) {
        block.listed_writes.erase(block.listed_writes.begin() + row);
      });
    }
  }
}

void remove_block(std::vector<TrafficBlock>& blocks, std::uint32_t index) {
  blocks.erase(blocks.begin() + index);
  for (TrafficBlock& block : blocks) {
    std::erase(block.predecessors, index);
    for (std::uint32_t& predecessor : block.predecessors) {
      predecessor -= predecessor > index ? 1 : 0;
    }
  }
}

void add_hardware_variants(Variants& variants) {
  const auto add_reset = [&](auto member) {
    variants.add_variant([&](Scenario& scenario) { scenario.hardware.*member = {}; });
  };
  add_reset(&HardwareConfig::nic_link_delay_spread);
  add_reset(&HardwareConfig::fabric_link_delay_spread);
  add_reset(&HardwareConfig::clock_offset);
  add_reset(&HardwareConfig::nic_latency);
  add_reset(&HardwareConfig::post_interval);
}

std::vector<Scenario> list_variants(const Scenario& original) {
  Variants variants(original);
  for (std::size_t index = 0; index < original.faults.size(); ++index) {
    variants.add_variant(
        [&](Scenario& scenario) { scenario.faults.erase(scenario.faults.begin() + index); });
  }
  for (std::size_t index = 0; original.traffic.size() > 1 && index < original.traffic.size();
       ++index) {
    variants.add_variant([&](Scenario& scenario) {
      remove_block(scenario.traffic, static_cast<std::uint32_t>(index));
    });
  }
  variants.add_variant([](Scenario& scenario) {
    scenario.job.step_count = std::max(scenario.job.step_count - 1, 1U);
  });
  variants.add_variant([](Scenario& scenario) { scenario.job.payload = PayloadMode::kSynthetic; });
  variants.add_variant([](Scenario& scenario) { scenario.transport.initial_sequence = 0; });
  variants.add_variant([](Scenario& scenario) { scenario.transport.path_label = {}; });
  variants.add_variant([](Scenario& scenario) { scenario.transport.path_selection = {}; });
  variants.add_variant([](Scenario& scenario) { scenario.transport.congestion_control = {}; });
  variants.add_variant([](Scenario& scenario) { scenario.fabric.trimming = true; });
  variants.add_variant([](Scenario& scenario) {
    scenario.fabric.control_buffer_size = scenario.fabric.port_buffer_size;
  });
  add_hardware_variants(variants);
  for (std::size_t index = 0; index < original.traffic.size(); ++index) {
    add_block_variants(original.traffic[index], index, variants);
  }
  return variants.take_variants();
}

}  // namespace

Scenario minimize_scenario(Scenario scenario,
                           const std::function<bool(const Scenario&)>& is_failing) {
  while (true) {
    std::vector<Scenario> variants = list_variants(scenario);
    const auto failing = std::ranges::find_if(variants, is_failing);
    if (failing == variants.end()) {
      return scenario;
    }
    scenario = std::move(*failing);
  }
}

}  // namespace spray::fuzz
