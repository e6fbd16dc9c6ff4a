"""Faults are ranked by the time that they cost, and `--control` compares the job's time."""

import re
import unittest
from typing import Any

from cli_testing import CliTestCase
from report_test import BROWSER, render_page

# The NIC links are signalled before their steps start, so they lose no packet.
SCENARIO = """
fabric = { hosts = 8, nics_per_host = 1, planes = 4, nics_per_leaf = 4, spines = 8 }
job = { steps = 4, step_period = "10ms" }
traffic = [{ pattern = "all-to-all", size = "256KiB" }]
"""
FAULTS = [
    *(
        f'target = "fabric-link", kind = "drop", probability = 0.2, plane = {index % 4}, leaf = 0, '
        f'spine = {index}, at = "{index}us", duration = "20us"'
        for index in range(7)
    ),
    'target = "nic-link", kind = "down", nic = 1, plane = 0, at = "5ms", duration = "10ms"',
    'target = "nic-link", kind = "down", nic = 6, plane = 2, at = "5ms", duration = "20ms"',
]
SHORT_ROUNDS = """
transport = {congestion_control="nscc", path_selection="oblivious"}
fabric = {hosts=16, nics_per_host=1, nics_per_leaf=4, planes=2}
traffic = [{pattern="ring", size="16KiB", rounds=100}]
fault = [{target="fabric-link", plane=0, leaf=0, spine=0, kind="down", silent=true}]
"""


def sum_excess(summary: Any) -> int:
    return sum(step["ideal_ns"] - step["fault_free_ideal_ns"] for step in summary["steps"])


class FaultCostTest(CliTestCase):
    def run_faults(self, faults: list[str], *options: str) -> str:
        self.write_file("job.toml", SCENARIO + f"fault = [{{ {' }, { '.join(faults)} }}]\n")
        arguments = ("run", "job.toml", "--output=out", "--overwrite", "--threads=1")
        return self.run_spray(*arguments, *options)

    def test_faults_are_ranked_by_what_each_adds_alone(self) -> None:
        output = self.run_faults(FAULTS)

        faults = self.read_summary("out")["faults"]
        self.assertTrue(all(fault["lost_packets"] > 0 for fault in faults[:7]))
        self.assertEqual([fault["ideal_cost_ns"] for fault in faults[:7]], [0] * 7)
        self.assertRegex(output, r"description\n +8 +2 .*\n +7 +1 ")
        for index in (7, 8):
            self.run_faults([FAULTS[index]])
            expected_ns = sum_excess(self.read_summary("out"))
            self.assertAlmostEqual(faults[index]["ideal_cost_ns"], expected_ns, delta=2)

    def test_a_last_step_without_writes_is_no_part_of_the_controls_time(self) -> None:
        options = ("--control", "--set=traffic.every=2")
        pattern = r"the job takes .*"

        outputs = [self.run_faults(FAULTS[7:], *options, f"--set=job.steps={n}") for n in (3, 4)]

        expected_lines, lines = (re.findall(pattern, output) for output in outputs)
        self.assertEqual((len(lines), lines), (1, expected_lines))

    def test_faults_of_one_resource_divide_its_delay(self) -> None:
        faults = [f'target = "nic-link", kind = "down", nic = 1, plane = {plane}' for plane in (0, 1)]
        for pattern in ("all-to-all", "all-reduce"):
            self.run_faults(faults, f"--set=traffic.pattern={pattern}", "--set=traffic.size=2MiB")

            summary = self.read_summary("out")
            for fault in summary["faults"]:
                self.assertAlmostEqual(fault["ideal_cost_ns"], sum_excess(summary) / 2, delta=4)
            self.assertGreater(sum_excess(summary), 0)

    def test_a_late_outage_of_a_ring_outranks_a_slow_link(self) -> None:
        faults = [
            'target = "nic-link", kind = "degrade", rate = "50Gbps", nic = 1, plane = 0',
            'target = "nic", kind = "down", nic = 6, at = "45us", duration = "1ms"',
        ]
        self.run_faults(faults, "--set=traffic.pattern=all-reduce", "--set=job.steps=1")

        slow_link_ns, outage_ns = (
            fault["ideal_cost_ns"] for fault in self.read_summary("out")["faults"]
        )
        self.assertLess(slow_link_ns, 5000)
        self.assertAlmostEqual(outage_ns, 1_000_000, delta=10_000)

    def test_the_wait_for_a_last_packet_is_a_repair_cost(self) -> None:
        fault = 'target = "plane", kind = "down", silent = true, at = "1us", duration = "1us"'
        options = ("job.steps=1", "traffic.pattern=ring", "traffic.hosts=0-1", "traffic.size=16KiB")
        self.run_faults([fault], *(f"--set={option}" for option in options))

        summary = self.read_summary("out")
        (step,) = summary["steps"]
        self.assertGreater(step["slowdown"], 1.5)
        excess_ns = step["slowest_ns"] - step["ideal_ns"]
        self.assertAlmostEqual(summary["faults"][0]["repair_cost_ns"], excess_ns, delta=excess_ns / 4)

    def test_cost_includes_the_repairs_of_earlier_rounds(self) -> None:
        self.write_file("job.toml", SHORT_ROUNDS)
        self.compute_digest("job.toml", "--control")

        summary = self.read_summary("last")
        [step], [fault] = summary["steps"], summary["faults"]
        excess_ns = step["slowest_ns"] - step["control_slowest_ns"]
        cost_ns = fault["ideal_cost_ns"] + fault["repair_cost_ns"]
        self.assertGreater(cost_ns, 0.8 * excess_ns)
        self.assertLessEqual(cost_ns, step["slowest_ns"] - step["fault_free_ideal_ns"] + 1)
        self.assertEqual(fault["delayed_steps"], 1)

    def test_a_mild_degrade_is_not_charged_the_delays_of_the_hardware(self) -> None:
        self.write_file("job.toml", """
            fabric = {hosts=16, nics_per_host=1, nics_per_leaf=4}
            hardware = {preset="typical"}
            traffic = [{pattern="ring", size="32KiB", rounds=200}]
            fault = [{target="plane", kind="degrade", rate="90Gbps"},
                     {target="host", host=3, kind="pause", at="100us", duration="25us"}]""")
        self.compute_digest("job.toml", "--seed=2")

        degrade_ns, pause_ns = (
            fault["ideal_cost_ns"] + fault["repair_cost_ns"] for fault in self.read_summary("last")["faults"]
        )
        self.assertLess(degrade_ns, pause_ns)

    def test_control_gives_the_growth_of_the_job(self) -> None:
        output = self.run_faults(
            ['target = "nic", kind = "down", nic = 1, at = "5ms", duration = "30ms"'], "--control"
        )

        summary = self.read_summary("out")
        last_step = summary["steps"][-1]
        end_ns = last_step["start_ns"] + last_step["slowest_ns"]
        self.assertAlmostEqual(summary["job_ns"], end_ns, delta=1)
        expected_percent = 100 * (end_ns / (30_000_000 + last_step["control_slowest_ns"]) - 1)
        self.assertEqual(re.findall(r"\(\+([\d.]+)%\)", output), [f"{expected_percent:.1f}"])
        self.assertLess(expected_percent, 60)

    @unittest.skipUnless(BROWSER, "needs chromium on PATH")
    def test_the_page_lists_the_costliest_fault_first(self) -> None:
        self.run_faults(FAULTS)

        page = render_page(self, self.directory / "out/report.html")

        rows = re.findall(r">(\d): \w+ [^<]*on [\w-]+-link", page.partition('id="faults"')[2])
        self.assertEqual(rows[:2], ["8", "7"])
        self.assertIn("Costliest fault: down on nic-link (nic 6, plane 2)", page)
