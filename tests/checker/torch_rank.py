"""One rank that calls random operations of the PyTorch back end, until DIRECTORY/stop exists.

Usage: torch_rank.py DIRECTORY RANK RANK_COUNT SEED random|repeated

Every rank can compute every rank's input, and so its own expected results. It prints one line for
each round, and ends with FAILED_GROUP_STATUS if an operation raises an error. SIGUSR1 aborts the group.

A repeated load has one operation of one size, with new values each time. Stale data then has the
expected size and signature, so that the back end's own checks cannot mask a false success.
"""

import functools
import os
import random
import signal
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import torch
import torch.distributed as distributed

FAILED_GROUP_STATUS = 4
WRONG_RESULT_STATUS = 5
MISMATCH_TEXTS = ("another collective", "sizes and data types must be equal")
MAX_ELEMENT_COUNT = 1 << 20
ELEMENT_TYPES = (torch.int32, torch.int64, torch.uint8, torch.float32, torch.float64, torch.bfloat16)
REDUCTIONS = {"SUM": torch.add, "MIN": torch.minimum, "MAX": torch.maximum, "PRODUCT": torch.mul}

Tensor = Any
Pending = tuple[list[Any], list[Tensor], list[Tensor]]  # The works, outputs and expected outputs.


class Operation:
    """Each public method starts one. All ranks draw the same parameters from `seed`."""

    def __init__(self, seed: int, value_seed: int, max_element_count: int) -> None:
        self._seed = value_seed
        self._random = random.Random(seed)
        self._rank: int = distributed.get_rank()
        self._ranks = range(distributed.get_world_size())
        self._root = self._random.choice(self._ranks)
        self._type = self._random.choice(ELEMENT_TYPES)
        self._count = int(max_element_count ** self._random.random() ** 0.5) - 1
        self._stride = self._random.choice((1, 1, 1, 2))
        self._reduction = self._random.choice(list(REDUCTIONS))
        self._operator = getattr(distributed.ReduceOp, self._reduction)

    def _make_input(self, rank: int, part: int = 0, count: int | None = None) -> Tensor:
        """The values are so small that every type holds their sums and products exactly."""
        generator = torch.Generator().manual_seed(self._seed << 8 | rank << 4 | part)
        shape = ((self._count if count is None else count) * self._stride,)
        bound = 4 if self._reduction == "PRODUCT" else 60
        return torch.randint(1, bound, shape, generator=generator).to(self._type)[:: self._stride]

    def _make_output(self, count: int) -> Tensor:
        return torch.zeros(count, dtype=self._type)

    def _reduce_inputs(self, part: int = 0) -> Tensor:
        inputs = [self._make_input(rank, part) for rank in self._ranks]
        return functools.reduce(REDUCTIONS[self._reduction], inputs)

    def start_all_reduce(self) -> Pending:
        tensor = self._make_input(self._rank)
        work = distributed.all_reduce(tensor, self._operator, async_op=True)
        return [work], [tensor], [self._reduce_inputs()]

    def start_reduce(self) -> Pending:
        tensor = self._make_input(self._rank)
        work = distributed.reduce(tensor, self._root, self._operator, async_op=True)
        return ([work], [tensor], [self._reduce_inputs()]) if self._rank == self._root else ([work], [], [])

    def start_reduce_scatter(self) -> Pending:
        inputs = [self._make_input(self._rank, part) for part in self._ranks]
        output = self._make_output(self._count)
        work = distributed.reduce_scatter(output, inputs, self._operator, async_op=True)
        return [work], [output], [self._reduce_inputs(self._rank)]

    def start_broadcast(self) -> Pending:
        tensor = self._make_input(self._rank)
        work = distributed.broadcast(tensor, self._root, async_op=True)
        return [work], [tensor], [self._make_input(self._root)]

    def start_all_gather(self) -> Pending:
        outputs = [self._make_output(self._count) for _ in self._ranks]
        work = distributed.all_gather(outputs, self._make_input(self._rank), async_op=True)
        return [work], outputs, [self._make_input(rank) for rank in self._ranks]

    def start_gather(self) -> Pending:
        ranks = self._ranks if self._rank == self._root else range(0)
        outputs = [self._make_output(self._count) for _ in ranks]
        work = distributed.gather(self._make_input(self._rank), outputs, self._root, async_op=True)
        return [work], outputs, [self._make_input(rank) for rank in ranks]

    def start_scatter(self) -> Pending:
        ranks = self._ranks if self._rank == self._root else range(0)
        inputs = [self._make_input(self._root, part) for part in ranks]
        output = self._make_output(self._count)
        work = distributed.scatter(output, inputs, self._root, async_op=True)
        return [work], [output], [self._make_input(self._root, self._rank)]

    def start_uneven_all_to_all(self) -> Pending:
        choices = (0, 1, self._count // 50, self._count)
        counts = [[self._random.choice(choices) for _ in self._ranks] for _ in self._ranks]
        inputs = [self._make_input(self._rank, peer, counts[self._rank][peer]) for peer in self._ranks]
        expected = [self._make_input(peer, self._rank, counts[peer][self._rank]) for peer in self._ranks]
        output = self._make_output(sum(map(len, expected)))
        work = distributed.all_to_all_single(
            output, torch.cat(inputs), list(map(len, expected)), counts[self._rank], async_op=True
        )
        return [work], [output], [torch.cat(expected)]

    def start_shift(self) -> Pending:
        distance, tag = self._random.choice(self._ranks[1:]), self._random.randrange(3)
        source = (self._rank - distance) % len(self._ranks)
        destination = (self._rank + distance) % len(self._ranks)
        output = self._make_output(self._count)
        send = distributed.isend(self._make_input(self._rank).contiguous(), destination, tag=tag)
        return [send, distributed.irecv(output, source, tag=tag)], [output], [self._make_input(source)]


def report_defect(text: str) -> None:
    print(f"defect: {text}", flush=True)
    os._exit(WRONG_RESULT_STATUS)


def check_failed_group(operations: list[Pending], error: RuntimeError) -> None:
    """Every operation must have ended, and later ones must fail."""
    if any(text in str(error) for text in MISMATCH_TEXTS):
        report_defect("the back end reports a mismatch, although the ranks' calls agree")
    for works, _, _ in operations:
        for work in works:
            try:
                work.wait()
            except RuntimeError:
                pass
    outputs = [output for _, outputs, _ in operations for output in outputs]
    for output in outputs:
        output.fill_(99)
    try:
        distributed.all_reduce(torch.ones(1))
        report_defect("an all-reduce succeeded after the group's failure")
    except RuntimeError:
        time.sleep(0.2)
    if not all(bool((output == 99).all()) for output in outputs):
        report_defect("an output changed after its operation had failed")


def run_rounds(directory: Path, seed: int, is_repeated: bool) -> None:
    generator = random.Random(seed)
    starters: list[Callable[[Operation], Pending]]
    starters = [method for name, method in vars(Operation).items() if name.startswith("start_")]
    if is_repeated:
        starters = [generator.choice(starters)]
    max_element_count = MAX_ELEMENT_COUNT >> (4 if "SPRAY_CLUSTER" in os.environ else 0)
    is_stopping = torch.zeros(1)
    while not is_stopping.item():
        operations: list[Pending] = []
        try:
            round_starters = generator.choices(starters, k=12 if is_repeated else generator.choice((1, 4, 12)))
            for starter in round_starters:
                value_seed = generator.getrandbits(24)
                operation = Operation(seed if is_repeated else value_seed, value_seed, max_element_count)
                operations.append(starter(operation))
            for starter in round_starters:
                works, outputs, expected_outputs = operations[0]
                for work in works:
                    work.wait()
                if not all(map(torch.equal, outputs, expected_outputs)):
                    report_defect(f"wrong result of {starter.__name__}")
                print("operation is correct", flush=True)
                del operations[0]
            is_stopping.fill_((directory / "stop").exists())
            distributed.all_reduce(is_stopping)
        except RuntimeError as error:
            print(error, flush=True)
            check_failed_group(operations, error)
            sys.exit(FAILED_GROUP_STATUS)


def main() -> None:
    directory = Path(sys.argv[1])
    rank, rank_count, seed = map(int, sys.argv[2:5])
    torch.set_num_threads(1)
    store = distributed.FileStore(str(directory / "store"), rank_count)
    distributed.init_process_group("spray", store=store, rank=rank, world_size=rank_count)
    signal.signal(signal.SIGUSR1, lambda *_: distributed.group.WORLD.abort())
    run_rounds(directory, seed, is_repeated=sys.argv[5] == "repeated")
    distributed.destroy_process_group()


if __name__ == "__main__":
    main()
