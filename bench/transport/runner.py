"""Runs scenarios in parallel, each once."""

import hashlib
import json
import subprocess
import sys
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from measures import Summary
from rows import Case

DEFAULT_POLICY = "adaptive"
# The values of transport.path_selection and transport.congestion_control.
POLICIES = {
    DEFAULT_POLICY: ("adaptive", "adaptive"),
    "single-path": ("single-path", "adaptive"),
    "oblivious": ("oblivious", "adaptive"),
    "reps": ("reps", "adaptive"),
    "reps+nscc": ("reps", "nscc"),
}


@dataclass(frozen=True)
class Run:
    case: Case
    policy: str
    seed: int
    keeps_write_rows: bool = False
    thread_count: int = 1


@dataclass(frozen=True)
class RunnerOptions:
    binary: Path
    work_directory: Path
    overrides: tuple[str, ...]
    job_count: int
    timeout_seconds: float
    reuses_baselines: bool


class Runner:
    def __init__(self, options: RunnerOptions) -> None:
        self._options = options
        self._executor = ThreadPoolExecutor(options.job_count)
        self._futures: dict[Run, Future[Summary | None]] = {}

    def submit_run(self, run: Run) -> Future[Summary | None]:
        """The result is None if the run did not finish."""
        if run not in self._futures:
            self._futures[run] = self._executor.submit(self._execute_run, run)
        return self._futures[run]

    def cancel_runs(self) -> None:
        self._executor.shutdown(cancel_futures=True)

    def get_output_directory(self, run: Run) -> Path:
        identity = repr((run.case, run.case.scenario.read_text(), self._options.overrides))
        case_hash = hashlib.sha256(identity.encode()).hexdigest()[:8]
        name = f"{run.case.scenario.stem}-{case_hash}-{run.policy}-{run.seed}"
        return self._options.work_directory / name

    def _make_command(self, run: Run) -> list[str]:
        output_directory = self.get_output_directory(run)
        scenario = run.case.scenario
        if run.case.is_fault_free:
            scenario = output_directory.with_name(f"{output_directory.name}.toml")
            scenario.write_text(run.case.scenario.read_text().split("[[fault]]")[0])
        path_selection, congestion_control = POLICIES[run.policy]
        overrides = [
            *run.case.overrides,
            f"transport.path_selection={path_selection}",
            f"transport.congestion_control={congestion_control}",
            f"output.writes={str(run.keeps_write_rows).lower()}",
            "output.watch_nics=[]",
            *self._options.overrides,
        ]
        command = [str(self._options.binary), "run", str(scenario), "--overwrite"]
        command += ["--output", str(output_directory), "--seed", str(run.seed)]
        command += ["--threads", str(run.thread_count)]
        return command + [f"--set={override}" for override in overrides]

    def _execute_run(self, run: Run) -> Summary | None:
        summary_path = self.get_output_directory(run) / "summary.json"
        is_reusable = self._options.reuses_baselines and run.policy != DEFAULT_POLICY
        if not (is_reusable and summary_path.exists()):
            summary_path.unlink(missing_ok=True)
            command = self._make_command(run)
            try:
                process = subprocess.run(
                    command, capture_output=True, text=True, timeout=self._options.timeout_seconds
                )
            except subprocess.TimeoutExpired:
                print(f"timeout: {' '.join(command)}", file=sys.stderr)
                return None
            if process.returncode not in (0, 1):
                print(f"{process.stderr.strip()}\n  {' '.join(command)}", file=sys.stderr)
                return None
        summary: Summary = json.loads(summary_path.read_text())
        return summary if summary["status"] == "finished" else None
