#!/usr/bin/env python3
"""Trains a small model with DistributedDataParallel over MPI, and prints a digest of the weights.

docs/mpi.md says how to run it on spray. Debian's and conda-forge's PyTorch have no MPI back end, so
MpiProcessGroup supplies one from mpi4py.
"""

import argparse
import hashlib
import sys

import torch
import torch.distributed as dist
from mpi4py import MPI
from torch._C._distributed_c10d import _create_work_from_future

WORLD = MPI.COMM_WORLD
INPUT_SIZE = 256
HIDDEN_SIZE = 1024
BATCH_SIZE = 16

Tensors = list[torch.Tensor]


def create_finished_work(result: object) -> object:
    future = torch.futures.Future()
    future.set_result(result)
    return _create_work_from_future(future)


class MpiProcessGroup(dist.ProcessGroup):  # type: ignore[misc]
    """The collectives that DistributedDataParallel calls, for contiguous tensors on the CPU."""

    def __init__(self) -> None:
        super().__init__(WORLD.rank, WORLD.size)

    def getBackendName(self) -> str:
        return "mpi4py"

    def allreduce(self, tensors: Tensors, options: dist.AllreduceOptions) -> object:
        if options.reduceOp != dist.ReduceOp.SUM:
            raise NotImplementedError(f"reduceOp is {options.reduceOp}; expected SUM")
        for tensor in tensors:
            WORLD.Allreduce(MPI.IN_PLACE, tensor.detach().numpy())
        return create_finished_work(tensors)

    def broadcast(self, tensors: Tensors, options: dist.BroadcastOptions) -> object:
        for tensor in tensors:
            WORLD.Bcast(tensor.detach().numpy(), root=options.rootRank)
        return create_finished_work(tensors)

    def allgather(self, outputs: list[Tensors], inputs: Tensors, _options: object) -> object:
        for rank_outputs, tensor in zip(outputs, inputs):
            for output, value in zip(rank_outputs, WORLD.allgather(tensor.detach().numpy())):
                output.copy_(torch.from_numpy(value))
        return create_finished_work(outputs)


def train_model(step_count: int) -> torch.nn.Module:
    # The ranks start from different weights, which DistributedDataParallel replaces by rank 0's.
    torch.manual_seed(WORLD.rank)
    model = torch.nn.parallel.DistributedDataParallel(
        torch.nn.Sequential(
            torch.nn.Linear(INPUT_SIZE, HIDDEN_SIZE),
            torch.nn.ReLU(),
            torch.nn.Linear(HIDDEN_SIZE, INPUT_SIZE),
        )
    )
    optimizer = torch.optim.SGD(model.parameters(), lr=0.5, momentum=0.9)
    for step in range(step_count):
        inputs = torch.randn(BATCH_SIZE, INPUT_SIZE)
        loss = torch.nn.functional.mse_loss(model(inputs), inputs.flip(1))
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
        if WORLD.rank == 0 and step % 10 == 0:
            print(f"step {step}: loss {loss.item():.4f}", flush=True)
    return model


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", type=int, default=50)
    arguments = parser.parse_args()

    torch.set_num_threads(1)
    dist.Backend.register_backend("mpi4py", lambda *_: MpiProcessGroup())
    # MPI has already connected the ranks. The count lets PyTorch 1's barrier pass on a local store.
    store = dist.HashStore()
    store.add("store_based_barrier_key:1", WORLD.size - 1)
    dist.init_process_group("mpi4py", store=store, rank=WORLD.rank, world_size=WORLD.size)

    weights = torch.nn.utils.parameters_to_vector(train_model(arguments.steps).parameters())
    digests = set(WORLD.allgather(hashlib.sha256(weights.detach().numpy()).hexdigest()))
    dist.destroy_process_group()
    if len(digests) != 1:
        sys.exit(f"the ranks' weights differ: {sorted(digests)}")
    if WORLD.rank == 0:
        print(f"weights: {digests.pop()}")


if __name__ == "__main__":
    main()
