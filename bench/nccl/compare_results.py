"""A torchrun script: spray's results with faults must equal those of NCCL's Socket transport."""

import argparse
import os
import sys
import time
from collections.abc import Callable

import torch
import torch.distributed as dist
from packet_loss import get_drop_counts, set_faults

RANK = int(os.environ["RANK"])
RANK_COUNT = int(os.environ["WORLD_SIZE"])
LOSS_PERCENT = 2
ELEMENT_COUNTS = (4, 1000, 65_540, 1 << 20)

Results = dict[str, list[torch.Tensor]]


def train_model(group: object, after_step: Callable[[int], None]) -> torch.Tensor:
    layers = (torch.nn.Linear(256, 1024), torch.nn.ReLU(), torch.nn.Linear(1024, 256))
    model = torch.nn.parallel.DistributedDataParallel(
        torch.nn.Sequential(*layers).cuda(), process_group=group
    )
    optimizer = torch.optim.SGD(model.parameters(), lr=0.5, momentum=0.9)
    for step in range(10):
        inputs = torch.randn(16, 256).cuda()
        optimizer.zero_grad()
        torch.nn.functional.mse_loss(model(inputs), inputs.flip(1)).backward()
        optimizer.step()
        after_step(step)
    return torch.nn.utils.parameters_to_vector(model.parameters()).detach()


def run_workload(network: str, repeat_count: int) -> Results:
    """A plane fails during the training, and stays down for the collectives."""
    os.environ["NCCL_NET"] = network
    group = dist.new_group()
    torch.manual_seed(RANK)
    set_faults(LOSS_PERCENT, False)
    weights = train_model(group, lambda step: set_faults(LOSS_PERCENT, step >= 3))
    results: Results = {"ddp": [weights], "all_reduce": [], "all_to_all": []}
    for count in ELEMENT_COUNTS * repeat_count:
        values = torch.randn(count).cuda()
        results["all_to_all"].append(torch.empty_like(values))
        dist.all_to_all_single(results["all_to_all"][-1], values, group=group)
        dist.all_reduce(values, group=group)
        results["all_reduce"].append(values)
    torch.cuda.synchronize()
    dist.destroy_process_group(group)
    return results


def compare_networks(protocol: str, repeat_count: int) -> bool:
    os.environ.pop("NCCL_PROTO", None)
    if protocol != "default":
        os.environ["NCCL_PROTO"] = protocol
    start_time = time.monotonic()
    expected = run_workload("Socket", repeat_count)
    earlier_counts = get_drop_counts()
    actual = run_workload("spray", repeat_count)
    counts = [new - old for new, old in zip(get_drop_counts(), earlier_counts)]
    for name, tensors in expected.items():
        counts.append(sum(not torch.equal(*pair) for pair in zip(tensors, actual[name])))
    totals = torch.tensor(counts).cuda()
    dist.all_reduce(totals)
    lost_count, blocked_count, *wrong_counts = totals.tolist()
    if RANK == 0:
        differences = (
            f"{name} {count} of {RANK_COUNT * len(expected[name])}"
            for name, count in zip(expected, wrong_counts)
        )
        print(
            f"{RANK_COUNT} ranks, {protocol}: results that differ: {', '.join(differences)};"
            f" {lost_count} datagrams lost, {blocked_count} sends to the dead plane;"
            f" {time.monotonic() - start_time:.0f} s"
        )
    return lost_count > 0 and blocked_count > 0 and not any(wrong_counts)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--protocols", nargs="+", default=["default", "Simple", "LL", "LL128"])
    parser.add_argument("--repeats", type=int, default=5)
    arguments = parser.parse_args()
    # NCCL accepts several ranks on one GPU only if it takes them for different hosts.
    os.environ["NCCL_HOSTID"] = f"host{RANK}"
    torch.cuda.set_device(RANK % torch.cuda.device_count())
    dist.init_process_group("nccl")
    dist.all_reduce(torch.zeros(1).cuda())
    if RANK == 0:
        print(f"PyTorch {torch.__version__}, NCCL {torch.cuda.nccl.version()}")
    outcomes = [compare_networks(protocol, arguments.repeats) for protocol in arguments.protocols]
    dist.destroy_process_group()
    sys.exit(0 if all(outcomes) else 1)


if __name__ == "__main__":
    main()
