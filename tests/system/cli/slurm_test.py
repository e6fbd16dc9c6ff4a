"""deploy/slurm/spray.sbatch, with stubs for Slurm's commands and for spray."""

import os
import shutil
from pathlib import Path

from cli_testing import SCENARIO_DIRECTORY, CliTestCase, run_program

SCRIPT = SCENARIO_DIRECTORY.parent / "deploy/slurm/spray.sbatch"
STUBS = {
    "srun": 'while [[ $1 == --* ]]; do shift; done; SLURMD_NODENAME=node1 exec "$@"',
    "spray": 'printf "%s\\n" "$@" >"$1-arguments"',
}
IMAGE_NAME = "-".join(["0123456789abcdef"] * 3) + ".leaf"


class SlurmScriptTest(CliTestCase):
    def setUp(self) -> None:
        super().setUp()
        (self.directory / "bin").mkdir()
        for name, command in STUBS.items():
            self.write_file(f"bin/{name}", f"#!/usr/bin/env bash\n{command}\n")
            (self.directory / "bin" / name).chmod(0o755)

    def run_job(self, job_id: int, *options: str) -> Path:
        """Returns the worker's state directory, without links."""
        variables = {
            "PATH": f"{self.directory}/bin:{os.environ['PATH']}",
            "SPRAY_STATE_DIR": f"{self.directory}/state",
            "SLURM_JOB_ID": str(job_id),
            "SLURM_JOB_NUM_NODES": "1",
        }
        result = run_program(["bash", SCRIPT, "run", "job.toml", *options], self.directory, env=variables)
        self.assertEqual(result.returncode, 0, result.stderr)
        arguments = self.read_file("worker-arguments").splitlines()
        (self.directory / "worker-arguments").unlink()
        return Path(arguments[arguments.index("--state-dir") + 1]).resolve()

    def test_jobs_share_their_state_only_in_one_output_directory(self) -> None:
        state_directory = self.run_job(1, "--output", "first/out")

        self.assertNotEqual(self.run_job(2, "--output=second/out"), state_directory)
        self.assertEqual(self.run_job(3, "--output=first/out"), state_directory)

    def test_a_requeue_without_the_output_directory_finds_the_state_of_the_first_job(self) -> None:
        state_directory = self.run_job(1, "--output=out")
        self.run_job(2, "--output=out")
        shutil.rmtree(self.directory / "out")

        self.assertEqual(self.run_job(2, "--output=out"), state_directory)

    def test_the_coordinator_may_continue_on_other_nodes(self) -> None:
        self.run_job(1, "--output=out")

        self.assertIn("--resume\n--single-coordinator\n", self.read_file("run-arguments"))

    def test_only_the_images_of_abandoned_jobs_expire(self) -> None:
        kept_names = {"7/node1/notes.leaf", f"7/node1/copy/{IMAGE_NAME}", f"user/node1/{IMAGE_NAME}"}
        kept_names |= {f"7/node1/{IMAGE_NAME}".replace(".leaf", ".record"), f"8/node1/{IMAGE_NAME}"}
        root = self.directory / "state"
        for name in *kept_names, f"7/node1/{IMAGE_NAME}":
            (root / name).parent.mkdir(parents=True, exist_ok=True)
            (root / name).touch()
        for path in root.rglob("*"):
            os.utime(path, None if path == root / "8/node1" else (0, 0))  # Job 8 is active.

        self.run_job(9, "--output=out")

        names = {str(path.relative_to(root)) for path in root.rglob("*") if path.is_file()}
        self.assertEqual(names, kept_names)
