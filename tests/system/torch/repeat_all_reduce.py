"""A torchrun script that checks all-reduces until one fails."""

import itertools
import os

import torch
import torch.distributed as dist

dist.init_process_group("spray")
rank_count = dist.get_world_size()
for iteration in itertools.count():
    values = torch.full((1 << 18,), iteration + dist.get_rank())
    dist.all_reduce(values)
    if (values != rank_count * iteration + sum(range(rank_count))).any():
        print("wrong sum", flush=True)
    if iteration == 3:
        print("process", os.getpid(), flush=True)
