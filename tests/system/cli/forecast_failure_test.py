"""Forecasts of a baseline whose connections are hashed onto a dead link."""

import json

from cli_testing import CliTestCase

FABRIC = """
fabric = { hosts = 8, nics_per_host = 1, planes = 1, nics_per_leaf = 4, spines = 2 }
transport = { path_selection = "ecmp", congestion_control = "dcqcn", timeout = "2ms" }
job = { step_period = "1s", restart_time = "10s" }
"""
DEAD_LINK = 'target = "fabric-link", plane = 0, leaf = 0, spine = 0, kind = "down", silent = true'


class HashedLinkForecastTest(CliTestCase):
    def count_restarts(self, traffic: str, fault_times: str) -> float:
        faults = f"fault = [{{ {DEAD_LINK}, {fault_times} }}]"
        self.write_file("job.toml", f"{FABRIC}traffic = [{traffic}]\n{faults}")
        options = ("--duration=300s", "--samples=60", "--threads=2", "--output=out", "--overwrite")
        self.run_spray("forecast", "job.toml", *options)
        return float(json.loads(self.read_file("out/forecast.json"))["restarts"]["estimate"])

    def test_only_the_steps_that_use_the_link_fail(self) -> None:
        traffic = (
            '{ pattern = "ring", size = "16KiB", hosts = "0-3" }, '
            '{ pattern = "all-to-all", size = "16KiB", every = 100 }'
        )

        self.assertEqual(self.count_restarts(traffic, 'at = "50s"'), 2)

    def test_an_outage_fails_a_step_only_if_it_meets_a_packet(self) -> None:
        traffic = (
            '{ name = "first", pattern = "all-to-all", size = "16KiB" }, '
            '{ pattern = "all-to-all", size = "16KiB", after = "first", compute = "800ms" }'
        )

        self.assertEqual(self.count_restarts(traffic, 'at = "50200ms", duration = "400ms"'), 0)
        self.assertEqual(self.count_restarts(traffic, 'at = "50500ms", duration = "400ms"'), 1)
