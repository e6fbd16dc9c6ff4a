"""The back end "spray" of torch.distributed. `import torch` calls register_backend."""

import datetime
import importlib
import resource
from typing import Any


def create_backend(store: Any, rank: int, rank_count: int, timeout: datetime.timedelta) -> object:
    # A module that was built for another PyTorch must not break the programs that do not use it.
    module = importlib.import_module("spray_torch._backend")
    from spray_torch.callback_labels import install_wrappers
    from spray_torch.rendezvous import Rendezvous, select_addresses, select_thread_count

    install_wrappers(module)
    rendezvous = Rendezvous(store, rank, rank_count, timeout)
    thread_count, addresses = select_thread_count(rendezvous), select_addresses(rendezvous)
    # A few groups would exceed the usual soft limit of 1,024 file descriptors.
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    return module.create_backend(rank, thread_count, timeout, addresses, rendezvous.gather_values)


def register_backend() -> None:
    import torch.distributed as dist

    if dist.is_available():
        dist.Backend.register_backend("spray", create_backend, devices=["cpu"])
