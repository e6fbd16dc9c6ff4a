"""The base class of the tests of a sweep on workers."""

import contextlib
from pathlib import Path

from cluster_testing import ClusterTestCase, SprayProcess


class SweepTestCase(ClusterTestCase):
    """Sweeps job.toml with `sweep_options` into the directory "out"."""

    sweep_options: tuple[str, ...] = ("--seeds=1-5", "--set=job.steps=60")

    def start_sweep(
        self, worker_count: int, *options: str, max_file_blocks: int | None = None
    ) -> SprayProcess:
        coordinator = self.start_spray(
            *("sweep", "job.toml", "--output=out", *self.sweep_options, *options),
            *(f"--listen={self.address}", f"--expect-workers={worker_count}"),
            "--checkpoint-interval=20ms",
            max_file_blocks=max_file_blocks,
        )
        coordinator.wait_for_log("listening at")
        return coordinator

    def read_finished_summaries(self) -> dict[Path, str]:
        """A run that is repeated gets another run.wall_seconds."""
        texts = {}
        for path in self.directory.glob("out/*/summary.json"):
            with contextlib.suppress(FileNotFoundError):  # An interrupted run's, as it resumes.
                texts[path] = path.read_text()
        return {path: text for path, text in texts.items() if '"status": "finished"' in text}

    def assert_equals_sweep_in_one_process(self) -> None:
        if not (self.directory / "expected").exists():
            options = (*self.sweep_options, "--threads=2")
            self.run_spray("sweep", "job.toml", "--output=expected", *options)
        names = ["sweep.csv", "sweep.html"]
        for run in (row["run"] for row in self.read_rows("expected/sweep.csv")):
            summaries = [self.read_summary(f"{parent}/{run}") for parent in ("out", "expected")]
            self.assertEqual({**summaries[0], "run": None}, {**summaries[1], "run": None})
            paths = (self.directory / "expected" / run).glob("[!.]*")
            names += [f"{run}/{path.name}" for path in paths if path.name != "summary.json"]
        for name in names:
            is_equal = self.read_file(f"out/{name}") == self.read_file(f"expected/{name}")
            self.assertTrue(is_equal, name)

    def assert_undisturbed_sweep(self, coordinator: SprayProcess) -> None:
        self.assertEqual(coordinator.wait_for_exit(), 0, coordinator.log)
        self.assert_equals_sweep_in_one_process()
