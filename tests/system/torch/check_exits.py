"""A torchrun script in which ranks end while others wait. Usage: check_exits.py CASE

Each rank that passes prints OK.
"""

import atexit
import contextlib
import datetime
import os
import signal
import sys
import threading
import time
import unittest

CHECKS = unittest.TestCase()
RANK = int(os.environ["RANK"])


def check_sum() -> None:
    total = torch.ones(1)
    dist.all_reduce(total)
    CHECKS.assertEqual(total.item(), dist.get_world_size())
    print("OK")


def leave_collective_outstanding() -> None:
    if RANK == 0:
        dist.all_reduce(torch.ones(1), async_op=True)
        print("OK")
    else:
        time.sleep(2)  # Rank 0 is then usually in its exit.
        check_sum()


def receive_until_all_peers_end() -> None:
    """The peers that have exited must not fail the receive from the last one."""
    if RANK == 0:
        sources = {dist.recv(torch.ones(1)) for _ in range(dist.get_world_size() - 1)}
        CHECKS.assertEqual(sources, set(range(1, dist.get_world_size())))
        with CHECKS.assertRaisesRegex(RuntimeError, "every other rank has ended"):
            dist.recv(torch.ones(1))
    else:
        time.sleep(2 if RANK == 1 else 0)
        dist.send(torch.ones(1), 0)
    print("OK")


def destroy_group_beside_forked_child() -> None:
    """No message has passed in the group, so only a closed port tells rank 0."""
    group = dist.new_group([0, 1])
    if (child_id := os.fork()) == 0:
        signal.alarm(300)
        signal.pause()
    try:
        if RANK == 1:
            dist.destroy_process_group(group)
        dist.barrier()
        if RANK == 0:
            with CHECKS.assertRaisesRegex(RuntimeError, "its peer has ended"):
                dist.barrier(group)
        dist.barrier()
    finally:
        os.kill(child_id, signal.SIGKILL)
    print("OK")


def exit_beside_receiving_daemon() -> None:
    def receive_commands() -> None:
        while True:
            with contextlib.suppress(RuntimeError):
                dist.recv(torch.ones(1), 1)

    dist.barrier()
    if RANK == 0:
        threading.Thread(target=receive_commands, daemon=True).start()
    elif RANK == 1:
        with CHECKS.assertRaisesRegex(RuntimeError, "its peer has ended"):
            dist.recv(torch.ones(1), 0)
    print("OK")


def exit_beside_daemon_with_lock() -> None:
    lock, has_lock = threading.Lock(), threading.Event()

    def receive_with_lock() -> None:
        with lock, contextlib.suppress(RuntimeError):
            has_lock.set()
            dist.recv(torch.ones(1), 1)

    dist.barrier()
    if RANK == 0:
        threading.Thread(target=receive_with_lock, daemon=True).start()
        CHECKS.assertTrue(has_lock.wait(60))
        dist.irecv(torch.ones(1), 1).get_future().then(lambda _: lock.acquire())
    elif RANK == 1:
        with CHECKS.assertRaisesRegex(RuntimeError, "its peer has ended"):
            dist.recv(torch.ones(1), 0)
    print("OK")


def pause_with_raised_timeout() -> None:
    group = dist.new_group(timeout=datetime.timedelta(seconds=4))
    group.set_timeout(datetime.timedelta(minutes=2))
    process_id = torch.tensor(os.getpid())
    dist.broadcast(process_id, 1)
    if RANK == 0:
        os.kill(int(process_id), signal.SIGSTOP)
        work = dist.barrier(group, async_op=True)
        time.sleep(8)
        has_failed = work.is_completed()
        os.kill(int(process_id), signal.SIGCONT)
        print("barrier:", "failed" if has_failed else "waits")
    dist.barrier()


def kill_peer_of_many_groups() -> None:
    groups = [dist.new_group() for _ in range(24)]
    for group in groups:
        dist.barrier(group)
    if RANK == 1:
        os.kill(os.getpid(), signal.SIGKILL)
    start_time = time.monotonic()
    works = [dist.irecv(torch.ones(1), 1, group) for group in groups]
    while time.monotonic() < start_time + 13.5 and not all(work.is_completed() for work in works):
        time.sleep(0.1)
    print("waiting groups:", sum(not work.is_completed() for work in works), flush=True)
    os._exit(0)


if __name__ == "__main__":
    if sys.argv[1] == "check_sum":
        atexit.register(check_sum)  # Before the import, so that it is the last handler to run.

    import torch
    import torch.distributed as dist

    dist.init_process_group("spray", timeout=datetime.timedelta(minutes=10))
    if sys.argv[1] != "check_sum":
        globals()[sys.argv[1]]()
