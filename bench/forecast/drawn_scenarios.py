"""Draws the small scenarios of the forecast's accuracy survey. Seeds from 10^6 on have graphs."""

import math
import random
from dataclasses import dataclass
from pathlib import Path

STEP_COUNT = 2000
MTU = 4096
FIRST_GRAPH_SEED = 10**6
GRAPH_PATH = Path(__file__).resolve().parents[2] / "scenarios" / "pipeline.graph"


@dataclass(frozen=True)
class Fabric:
    host_count: int
    nics_per_host: int
    plane_count: int
    nics_per_leaf: int
    spine_count: int

    def count_targets(self, target: str) -> int:
        nic_count = self.host_count * self.nics_per_host
        leaf_count = self.plane_count * math.ceil(nic_count / self.nics_per_leaf)
        return {
            "fabric-link": leaf_count * self.spine_count,
            "transceiver": leaf_count * math.ceil(self.spine_count / 2),
            "nic-link": nic_count * self.plane_count,
            "nic": nic_count,
            "leaf": leaf_count,
            "spine": self.plane_count * self.spine_count,
            "host": self.host_count,
        }[target]


@dataclass(frozen=True)
class Scenario:
    text: str
    period_ns: int  # Its step_period or compute_time.
    process_count: int


def draw_log_uniform(generator: random.Random, low: float, high: float) -> float:
    return math.exp(generator.uniform(math.log(low), math.log(high)))


def draw_fabric(generator: random.Random) -> Fabric:
    nics_per_leaf = generator.choice([4, 8, 8])
    return Fabric(
        host_count=generator.choice([6, 8, 12]),
        nics_per_host=generator.choice([2, 4]),
        plane_count=generator.choice([2, 4, 8, 8]),
        nics_per_leaf=nics_per_leaf,
        spine_count=generator.choice([nics_per_leaf, nics_per_leaf, nics_per_leaf * 3 // 4]),
    )


def draw_traffic(generator: random.Random, fabric: Fabric) -> str:
    """The blocks of a step of 4,000 to 20,000 data packets."""
    nic_size = int(
        MTU * draw_log_uniform(generator, 4e3, 2e4) / (fabric.host_count * fabric.nics_per_host)
    )
    peer_size = nic_size // (fabric.host_count - 1)
    jitter = f'jitter = "{generator.choice([0, 5, 20])}us"\n'
    all_to_all = f'[[traffic]]\nname = "dispatch"\npattern = "all-to-all"\n{jitter}'
    ring = f'[[traffic]]\npattern = "ring"\nplacement = "random"\n{jitter}'
    return generator.choice(
        [
            f"{all_to_all}size = {peer_size}\n",
            f"{all_to_all}size = [{peer_size // 4}, {2 * peer_size}]\n",
            f"{all_to_all}size = {peer_size}\nskew = 0.8\n",
            f"{ring}size = {nic_size}\n",
            f'[[traffic]]\npattern = "permutation"\nsize = {nic_size}\n{jitter}',
            f'[[traffic]]\npattern = "all-reduce"\nsize = {nic_size // 2}\n{jitter}',
            f"{all_to_all}size = {peer_size * 3 // 4}\n{ring}size = {nic_size // 4}\n",
            f'{all_to_all}size = {peer_size // 2}\n{ring}size = {nic_size // 2}\n'
            'after = "dispatch"\ncompute = ["10us", "30us"]\n',
            f"{all_to_all}size = {peer_size}\n{ring}size = {4 * nic_size}\nevery = 50\n",
        ]
    )


def draw_graph_traffic(generator: random.Random, fabric: Fabric) -> str:
    """One block that runs as a graph."""
    nic_count = fabric.host_count * fabric.nics_per_host
    size = int(MTU * draw_log_uniform(generator, 4e3, 2e4) / nic_count)
    hosts = f"0-{8 // fabric.nics_per_host - 1}"
    keys = generator.choice(
        [
            f'pattern = "all-reduce"\nalgorithm = "tree"\nsize = {size // 2}',
            f'pattern = "all-reduce"\nchannels = 2\nsize = {size // 2}',
            f'pattern = "broadcast"\nsize = {size}',
            f'pattern = "graph"\nfile = "{GRAPH_PATH}"\nhosts = "{hosts}"',
        ]
    )
    return f'[[traffic]]\n{keys}\njitter = "{generator.choice([0, 5, 20])}us"\n'


def draw_process(generator: random.Random, fabric: Fabric, period: float) -> str:
    """A process that is active in 2% to 60% of the steps, or one of outages shorter than a step's
    period. `period` is in seconds."""
    target, keys = generator.choice(
        [
            ("fabric-link", 'kind = "down"'),
            ("fabric-link", 'kind = "drop"\nprobability = 0.02'),
            ("fabric-link", 'kind = "degrade"\nrate = "25Gbps"'),
            ("fabric-link", 'kind = "flap"\nperiod = "900us"\ndown_time = "200us"'),
            ("transceiver", 'kind = "down"\nlanes = 2'),
            ("nic-link", 'kind = "down"'),
            ("nic-link", 'kind = "down"'),
            ("nic-link", 'kind = "drop"\nprobability = 0.01'),
            ("nic-link", 'kind = "degrade"\nrate = "50Gbps"'),
            ("spine", 'kind = "down"'),
            ("leaf", 'kind = "down"'),
            ("nic", 'kind = "down"'),
            ("host", 'kind = "pause"'),
        ]
    )
    if target in ("nic", "host"):
        repair_time = min(period / 4, 0.03)
        fault_count = draw_log_uniform(generator, 10, 100)
    else:
        repair_steps = draw_log_uniform(generator, 1, 100)
        repair_time = repair_steps * period
        # With two planes, overlapping faults would cut most pairs of NICs apart.
        active_share = draw_log_uniform(generator, 0.02, 0.6 if fabric.plane_count > 2 else 0.1)
        fault_count = max(3, active_share * STEP_COUNT / repair_steps)
    per_hour = 3600 * fault_count / (STEP_COUNT * period * fabric.count_targets(target))
    return (
        f'[[fault_process]]\ntarget = "{target}"\n{keys}\nper_hour = {per_hour:.4g}\n'
        f'repair_time = ["{0.3e6 * repair_time:.0f}us", "{1.7e6 * repair_time:.0f}us"]\n'
        f"silent = {generator.choice(['true', 'false'])}\n"
    )


def draw_scenario(seed: int) -> Scenario:
    generator = random.Random(seed)
    fabric = draw_fabric(generator)
    period_ms = generator.choice([20, 100, 300, 300])
    pace_key = generator.choice(["step_period", "step_period", "compute_time"])
    processes = [
        draw_process(generator, fabric, period_ms / 1e3) for _ in range(generator.randint(2, 4))
    ]
    draw_blocks = draw_traffic if seed < FIRST_GRAPH_SEED else draw_graph_traffic
    text = f"""seed = {seed}
[fabric]
hosts = {fabric.host_count}
nics_per_host = {fabric.nics_per_host}
planes = {fabric.plane_count}
nics_per_leaf = {fabric.nics_per_leaf}
spines = {fabric.spine_count}
[hardware]
preset = "{generator.choice(["ideal", "typical"])}"
[job]
steps = {STEP_COUNT}
{pace_key} = "{period_ms}ms"
[output]
writes = false
bin = "1s"
{draw_blocks(generator, fabric)}{"".join(processes)}"""
    return Scenario(text, period_ms * 10**6, len(processes))
