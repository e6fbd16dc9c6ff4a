"""Times NCCL's collectives on spray and on its Socket transport, with the ranks on one GPU.

Processes would take turns on the GPU, so each rank is a thread with its own copy of libnccl.
"""

import argparse
import ctypes
import os
import shutil
import statistics
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from packet_loss import set_faults

SIZES = (64, 1 << 20, 64 << 20)
INT32, SUM = 2, 0
NON_BLOCKING_STREAM = 1
# Each has a network, a loss in percent and whether a plane is dead.
CASES = (("Socket", 0, False), ("spray", 0, False), ("spray", 2, True))


class UniqueId(ctypes.Structure):
    _fields_ = [("bytes", ctypes.c_byte * 128)]


def call_function(library: ctypes.CDLL, name: str, *arguments: object) -> None:
    if code := getattr(library, name)(*arguments):
        print(f"{name} has returned {code}", flush=True)
        os._exit(1)  # The other ranks would wait for ever.


def find_library(pattern: str) -> Path:
    """Searches the packages that PyTorch's wheel depends on."""
    return next(path for directory in sys.path for path in Path(directory).glob(pattern))


class Rank:
    def __init__(self, index: int, rank_count: int, directory: str, cuda: ctypes.CDLL) -> None:
        self.index, self.rank_count, self.cuda = index, rank_count, cuda
        path = f"{directory}/libnccl-{index}.so"
        self.nccl = ctypes.CDLL(shutil.copy(find_library("nvidia/*/lib/libnccl.so.2"), path))
        # The first communicator fixes the library's host id.
        os.environ["NCCL_HOSTID"] = f"host{index}"
        call_function(
            self.nccl, "ncclCommInitRank", ctypes.byref(ctypes.c_void_p()), 1, self.create_id(), 0
        )
        self.input, self.output, self.stream = (ctypes.c_void_p() for _ in range(3))
        for buffer in (self.input, self.output):
            call_function(cuda, "cudaMalloc", ctypes.byref(buffer), ctypes.c_size_t(max(SIZES)))
        stream = ctypes.byref(self.stream)
        call_function(cuda, "cudaStreamCreateWithFlags", stream, NON_BLOCKING_STREAM)
        self.communicators: dict[str, ctypes.c_void_p] = {}

    def create_id(self) -> UniqueId:
        unique_id = UniqueId()
        call_function(self.nccl, "ncclGetUniqueId", ctypes.byref(unique_id))
        return unique_id

    def join_communicator(self, network: str, unique_id: UniqueId) -> None:
        handle = ctypes.byref(self.communicators.setdefault(network, ctypes.c_void_p()))
        call_function(self.nccl, "ncclCommInitRank", handle, self.rank_count, unique_id, self.index)

    def time_collective(
        self, network: str, name: str, size: int, barrier: threading.Barrier
    ) -> float:
        """Returns the median in seconds."""
        is_reduction = name == "ncclAllReduce"
        count = ctypes.c_size_t(size // 4 // (1 if is_reduction else self.rank_count))
        types = (INT32, SUM) if is_reduction else (INT32,)
        arguments = (self.input, self.output, count, *types, self.communicators[network])
        times = []
        for _ in range(5 if size == max(SIZES) else 51):
            barrier.wait()
            start_time = time.perf_counter()
            call_function(self.nccl, name, *arguments, self.stream)
            call_function(self.cuda, "cudaStreamSynchronize", self.stream)
            times.append(time.perf_counter() - start_time)
        return statistics.median(times)


def report_times(ranks: list[Rank], pool: ThreadPoolExecutor, name: str, size: int) -> None:
    barrier = threading.Barrier(len(ranks))
    times: dict[tuple[str, int, bool], list[float]] = {case: [] for case in CASES}
    for case in CASES * 3:
        set_faults(*case[1:])
        arguments = (case[0], name, size, barrier)
        futures = [pool.submit(rank.time_collective, *arguments) for rank in ranks]
        times[case].append(max(future.result() for future in futures))
    bus_size = size * (len(ranks) - 1) / len(ranks) * (2 if name == "ncclAllReduce" else 1)
    for (network, loss_percent, _), values in times.items():
        low, median, high = sorted(values)
        print(
            f"{len(ranks)} ranks, {name}, {size} B, {network}, {loss_percent}% loss:"
            f" {median * 1e3:.3f} ms ({low * 1e3:.3f}-{high * 1e3:.3f}),"
            f" busbw {bus_size / median / 1e9:.2f} GB/s",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rank_count", type=int)
    rank_count = parser.parse_args().rank_count
    # Loading a kernel would wait for another rank's kernel, which waits for this rank.
    os.environ["CUDA_MODULE_LOADING"] = "EAGER"
    os.environ["CUDA_DEVICE_MAX_CONNECTIONS"] = "32"
    cuda = ctypes.CDLL(str(find_library("nvidia/*/lib/libcudart.so.*")))
    with tempfile.TemporaryDirectory() as directory:
        ranks = [Rank(index, rank_count, directory, cuda) for index in range(rank_count)]
    pool = ThreadPoolExecutor(rank_count)
    for network in ("Socket", "spray"):
        os.environ["NCCL_NET"] = network
        unique_id = ranks[0].create_id()
        for future in [pool.submit(rank.join_communicator, network, unique_id) for rank in ranks]:
            future.result()
    for name in ("ncclAllReduce", "ncclAlltoAll"):
        for size in SIZES:
            report_times(ranks, pool, name, size)
    os._exit(0)


if __name__ == "__main__":
    main()
