#!/usr/bin/env python3
"""Trains a small model with DistributedDataParallel on the CPU, and prints a digest of the weights.

Start it with torchrun. Nothing but the name of the back end concerns spray; see docs/pytorch.md.
"""

import argparse
import hashlib
import sys

import torch
import torch.distributed as dist

INPUT_SIZE = 256
HIDDEN_SIZE = 1024
BATCH_SIZE = 16


def train_model(step_count: int) -> torch.nn.Module:
    # The ranks start from different weights, which DistributedDataParallel replaces by rank 0's.
    torch.manual_seed(dist.get_rank())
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
        if dist.get_rank() == 0 and step % 10 == 0:
            print(f"step {step}: loss {loss.item():.4f}", flush=True)
    return model


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--backend", default="spray")
    parser.add_argument("--steps", type=int, default=50)
    arguments = parser.parse_args()

    dist.init_process_group(arguments.backend)
    weights = torch.nn.utils.parameters_to_vector(train_model(arguments.steps).parameters())
    digests = [""] * dist.get_world_size()
    dist.all_gather_object(digests, hashlib.sha256(weights.detach().numpy()).hexdigest())
    if len(set(digests)) != 1:
        sys.exit(f"the ranks' weights differ: {digests}")
    if dist.get_rank() == 0:
        print(f"weights: {digests[0]}", flush=True)
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
