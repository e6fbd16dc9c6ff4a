"""Reads a run's scenario.toml and CSV files, for the judges of P3."""

import csv
import math
import re
from pathlib import Path

WINDOW_US = 20
PROMISED_RECOVERY_US = 200
HEADER_SIZE = 64
# To microseconds, and to bytes in one.
UNIT_FACTORS = {"ps": 1e-6, "ns": 1e-3, "us": 1.0, "ms": 1e3, "s": 1e6, "Gbps": 125.0}
UNIT_FACTORS |= {"min": 60e6, "h": 3600e6, "d": 86400e6}


def parse_quantity(text: str) -> float:
    if text == "forever":
        return math.inf
    match = re.fullmatch(r"([\d.]+)(\w+)", text)
    assert match, text
    return float(match[1]) * UNIT_FACTORS[match[2]]


def read_rows(path: Path) -> list[dict[str, str]]:
    with path.open() as file:
        return list(csv.DictReader(file))
