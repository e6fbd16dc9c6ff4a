"""The pace of a run whose CSV files do not give each write's progress. Usage: pace_test.py PROGRAM"""

import json
import sys
import tempfile
import unittest
from pathlib import Path

from check_failover_judge import MAX_SCORE_DIFFERENCE
from pace_judge import measure_pace
from survey_failover import run_scenario

PAIRWISE_SCENARIO = """
seed = 41
fabric = { hosts = 32, nics_per_host = 1, nics_per_leaf = 16, spines = 8, link_rate = "200Gbps" }
hardware = { preset = "typical" }
output = { bin = "1us", watch_nics = "all" }
fault = [{ target = "leaf", kind = "down", at = "11us", silent = true }]

[[traffic]]
pattern = "all-to-all"
size = [714285, 5714284]
group_size = 8
placement = "random"
window = 1
"""


class PaceTest(unittest.TestCase):
    def test_score_of_a_pairwise_all_to_all_matches_the_outside_judge(self) -> None:
        directory = Path(self.enterContext(tempfile.TemporaryDirectory())) / "run"
        run_scenario(sys.argv[1], PAIRWISE_SCENARIO, directory)
        score = json.loads((directory / "summary.json").read_text())["faults"][0]["pace"]["score"]
        (expected_score,) = measure_pace(directory, trace_program=sys.argv[1])
        assert expected_score is not None
        self.assertAlmostEqual(score, expected_score, delta=MAX_SCORE_DIFFERENCE)


if __name__ == "__main__":
    unittest.main(argv=sys.argv[:1])
