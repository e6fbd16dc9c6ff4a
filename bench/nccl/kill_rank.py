"""Kills one of three ranks during all-reduces. The others must end with the plug-in's error."""

import os
import subprocess
import sys
import tempfile
import time

RANK_COUNT = 3
TIMEOUT = 90


def run_rank(rank: int, store_path: str) -> None:
    import torch
    import torch.distributed as dist

    os.environ["NCCL_HOSTID"] = f"host{rank}"
    dist.init_process_group("nccl", f"file://{store_path}", rank=rank, world_size=RANK_COUNT)
    for iteration in range(sys.maxsize):
        values = torch.full((1 << 20,), iteration + rank, device="cuda")
        dist.all_reduce(values)
        if not bool((values == RANK_COUNT * iteration + sum(range(RANK_COUNT))).all()):
            print("wrong sum", flush=True)
        if iteration == 3:
            print("running", flush=True)


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        processes = [
            subprocess.Popen(
                [sys.executable, __file__, str(rank), f"{directory}/store"],
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                text=True,
            )
            for rank in range(RANK_COUNT)
        ]
        try:
            assert processes[0].stdout is not None
            assert "running\n" in processes[0].stdout
            processes[0].kill()
            kill_time = time.monotonic()
            for process in processes[1:]:
                output = process.communicate(timeout=TIMEOUT)[0]
                errors = [line for line in output.splitlines() if "NET/spray" in line]
                print(f"status {process.returncode} after {time.monotonic() - kill_time:.1f} s")
                assert errors and process.returncode != 0 and "wrong sum" not in output, output
                print(errors[0])
        finally:
            for process in processes:
                process.kill()


if __name__ == "__main__":
    if len(sys.argv) == 1:
        main()
    else:
        run_rank(int(sys.argv[1]), sys.argv[2])
