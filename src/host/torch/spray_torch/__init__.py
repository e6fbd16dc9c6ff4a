"""The back end "spray" of torch.distributed. `import torch` calls register_backend."""

import datetime
import importlib
from typing import Any


def create_backend(store: Any, rank: int, rank_count: int, timeout: datetime.timedelta) -> object:
    # A module that was built for another PyTorch must not break the programs that do not use it.
    module = importlib.import_module("spray_torch._backend")
    from spray_torch.rendezvous import Rendezvous, select_addresses

    rendezvous = Rendezvous(store, rank, rank_count, timeout)
    return module.create_backend(
        rank, timeout, select_addresses(rendezvous), rendezvous.gather_values
    )


def register_backend() -> None:
    import torch.distributed as dist

    if dist.is_available():
        dist.Backend.register_backend("spray", create_backend, devices=["cpu"])
