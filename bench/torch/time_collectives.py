"""A torchrun script: times collectives on Gloo and on spray in turns, and checks their results."""

import argparse
import statistics
import time

import torch
import torch.distributed as dist


def time_collective(name: str, size: int, group: object, duration: float) -> float:
    """Returns the median over the iterations of the slowest rank's time."""
    rank, rank_count = dist.get_rank(), dist.get_world_size()
    base = (torch.arange(size // 4) % 1000).float()
    values, output = torch.empty_like(base), torch.empty_like(base)
    if name == "all_reduce":
        expected = base * rank_count + sum(range(rank_count))
    else:
        expected = torch.cat([base.chunk(rank_count)[rank] + peer for peer in range(rank_count)])
    times: list[float] = []
    while len(times) < 4 or (sum(times) < duration and len(times) < 200):
        torch.add(base, rank, out=values)
        dist.barrier()
        start_time = time.perf_counter()
        if name == "all_reduce":
            dist.all_reduce(values, group=group)
        else:
            dist.all_to_all_single(output, values, group=group)
        elapsed = torch.tensor(time.perf_counter() - start_time)
        dist.all_reduce(elapsed, dist.ReduceOp.MAX)
        times.append(elapsed.item())
        assert torch.equal(values if name == "all_reduce" else output, expected)
    return statistics.median(times[1:])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--collectives", nargs="+", default=["all_reduce", "all_to_all"])
    parser.add_argument("--sizes", nargs="+", type=int, default=[64, 64 << 10, 1 << 20, 64 << 20])
    parser.add_argument("--backends", nargs="+", default=["spray", "gloo"])
    parser.add_argument("--seconds", type=float, default=1, help="of each of the three turns")
    arguments = parser.parse_args()

    dist.init_process_group("spray")
    groups = {backend: dist.new_group(backend=backend) for backend in arguments.backends}
    for name in arguments.collectives:
        for size in arguments.sizes:
            times: dict[str, list[float]] = {backend: [] for backend in groups}
            for backend, group in list(groups.items()) * 3:
                times[backend].append(time_collective(name, size, group, arguments.seconds))
            cells = [
                "{0} {2:.2f} ({1:.2f}-{3:.2f}) ms".format(backend, *sorted(1e3 * t for t in values))
                for backend, values in times.items()
            ]
            medians = [statistics.median(values) for values in times.values()]
            if dist.get_rank() == 0:
                print(name, f"{size} B:", *cells, f"speedup {medians[-1] / medians[0]:.2f}")
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
