"""The base class of the tests that hold an incast to the limits of P4."""

import math
from collections import defaultdict
from collections.abc import Sequence

from cli_testing import CliTestCase

MAX_TAIL_RATIO = 3


class IncastTestCase(CliTestCase):
    def run_incast(self, scenario: str) -> None:
        self.write_file("job.toml", scenario)
        # An expected failure would hide a run that fails. A cleanup's failure counts.
        self.addCleanup(lambda: self.assertEqual(self.read_summary("last")["writes"]["failed"], 0))
        self.compute_digest("job.toml")

    def assert_promise_holds(self, scenario: str) -> None:
        """For an incast without faults whose bottleneck is the receiver's ports."""
        self.run_incast(scenario)
        self.assertEqual(self.read_summary("last")["promises"][3]["verdict"], "held")

    def assert_within_limits(
        self,
        scenario: str,
        fair_share_us: Sequence[float],
        max_stall_us: Sequence[float] = (),
        judged_block: int | None = None,
    ) -> None:
        """For an incast to which the verdict does not apply. Each sequence has a value for each
        step. `fair_share_us` is the p99 at equal shares of the surviving bottleneck, plus a round
        trip and what outages add. `max_stall_us` defaults to 1 ms, and `judged_block` to every incast."""
        self.run_incast(scenario)
        blocks = self.read_summary("last")["traffic"]
        rows: defaultdict[tuple[int, int], list[dict[str, str]]] = defaultdict(list)
        for row in self.read_rows("last/writes.csv"):
            block = int(row["traffic"])
            if blocks[block]["pattern"] == "incast" and judged_block in (None, block):
                rows[int(row["step"]), block].append(row)
        self.assertEqual({step for step, _ in rows}, set(range(len(fair_share_us))))
        for (step, block), writes in rows.items():
            times_ns = sorted(int(row["completed_ns"]) - int(row["posted_ns"]) for row in writes)
            tail_us = times_ns[math.ceil(0.99 * len(times_ns)) - 1] / 1000
            self.assertLessEqual(tail_us, MAX_TAIL_RATIO * fair_share_us[step], f"step {step}")
            # The wait of a write includes the earlier writes of its connection, and
            # `max_stall_ns` the other steps.
            wait_ns = max(
                max(int(row["first_placed_ns"]) - int(row["posted_ns"]), int(row["max_gap_ns"]))
                for row in writes
            )
            stall_us = min(wait_ns, blocks[block]["max_stall_ns"]) / 1000
            limit_us = max_stall_us[step] if max_stall_us else 1000
            self.assertLessEqual(stall_us, limit_us, f"stall in step {step}")
