"""Builds the program of another commit, for comparisons."""

import subprocess
import sys
from pathlib import Path


def build_baseline(root_directory: Path, revision: str) -> Path:
    """Returns the default build of `revision`, which is kept in build-baseline/."""
    git = ["git", "-C", str(root_directory)]
    process = subprocess.run(
        [*git, "rev-parse", "--verify", "--quiet", f"{revision}^{{commit}}"],
        stdout=subprocess.PIPE,
        text=True,
    )
    if process.returncode != 0:
        sys.exit(f"the baseline {revision!r} is neither a program nor a commit")
    commit = process.stdout.strip()
    directory = root_directory / "build-baseline" / commit
    program = directory / "build" / "bin" / "spray"
    if not program.exists():
        directory.mkdir(parents=True, exist_ok=True)
        archive = subprocess.check_output([*git, "archive", commit])
        subprocess.run(["tar", "-x"], input=archive, cwd=directory, check=True)
        subprocess.run(["make", "build"], cwd=directory, stdout=sys.stderr, check=True)
    return program
