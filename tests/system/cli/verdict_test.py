"""The verdicts on P3 and P4, and `spray run --control`."""

from cli_testing import CliTestCase
from cluster_testing import ClusterTestCase

FAILOVER = """
[fabric]
hosts = 16
nics_per_host = 1
nics_per_leaf = 4
planes = 2
[[traffic]]
pattern = "ring"
size = "12MB"
[[fault]]
target = "plane"
plane = 0
kind = "down"
at = "100us"
"""
# Half of the packets keep going into the dead plane.
OBLIVIOUS_FAILOVER = FAILOVER + 'silent = true\n[transport]\npath_selection = "oblivious"\n'
# The other plane keeps its capacity, but delivers nothing for 300 us, whatever the transport does.
PLANTED_STALL = """
[[fault]]
target = "plane"
plane = 1
kind = "delay"
extra_delay = "300us"
at = "100us"
duration = "300us"
"""

# A single path uses one of the receiver's eight ports.
SLOW_INCAST = """
[fabric]
hosts = 4
[transport]
path_selection = "single-path"
[[traffic]]
pattern = "incast"
senders = 1
size = "4MB"
"""

SMALL_INCAST = """
[fabric]
hosts = 4
planes = 2
[[traffic]]
pattern = "incast"
senders = 24
size = "256KiB"
"""
SINGLE_PATH = ("--set=transport.path_selection=single-path", "--set=transport.timeout=5ms")

# The second block is not posted, but its size leaves the step with only bounds on the pace.
LARGE_STEP = """
transport = {congestion_control="nscc", path_selection="oblivious"}
job = {first_step=1}
fabric = {hosts=16, nics_per_host=1, nics_per_leaf=8, planes=2}
traffic = [{pattern="ring", size="12MB"}, {pattern="ring", size="64GiB", every=2}]
fault = [{target="nic-link", plane=0, nic=0, kind="down", silent=true}]
"""


class VerdictTestCase(CliTestCase):
    def judge_promise(
        self, name: str, scenario: str, *options: str, expected_status: int = 0
    ) -> tuple[str, str]:
        """Returns the verdict and its evidence."""
        self.write_file("verdict.toml", scenario)
        command = ("run", "verdict.toml", "--output=last", "--overwrite", "--threads=2")
        self.run_spray(*command, *options, expected_status=expected_status)
        promises = {promise["name"]: promise for promise in self.read_summary("last")["promises"]}
        return promises[name]["verdict"], promises[name]["evidence"]


class VerdictTest(VerdictTestCase):
    def test_timely_retirement_holds_without_a_control(self) -> None:
        self.assertEqual(self.judge_promise("P3", FAILOVER)[0], "held")
        self.assertIsNone(self.read_summary("last")["steps"][0]["control_slowest_ns"])

    def test_control_settles_a_dip(self) -> None:
        verdict, evidence = self.judge_promise("P3", OBLIVIOUS_FAILOVER)
        self.assertEqual(verdict, "inconclusive")
        self.assertRegex(evidence, r"NIC \d+, from .* spray run scenario.toml --control")
        verdict, evidence = self.judge_promise("P3", OBLIVIOUS_FAILOVER, "--control")
        self.assertEqual(verdict, "broken")
        self.assertNotIn("may cause the dip", evidence)

    def test_dip_that_the_control_shares_is_not_broken(self) -> None:
        options = [
            "--set=transport.path_selection=single-path",
            "--set=traffic.0.hosts=0-1",
            "--control",
            "--set=traffic.1={pattern='ring', size=1, hosts='14-15'}",
            "--set=fault.0={target='nic-link', nic=15, kind='down', at='100us'}",
        ]
        verdict, evidence = self.judge_promise("P3", FAILOVER, *options)
        self.assertEqual(verdict, "inconclusive")
        self.assertNotIn("may cause the dip", evidence)

    def test_dip_of_another_fault_is_not_blamed_on_a_failure(self) -> None:
        for option in ("--set=fault.1.at=100us", "--set=fault.1.at=50us"):
            scenario = FAILOVER + PLANTED_STALL
            verdict, evidence = self.judge_promise("P3", scenario, "--control", option)
            self.assertEqual(verdict, "inconclusive", option)
            self.assertIn("The lowest pace was 0%", evidence)
            self.assertIn("Another fault had started by then and may cause the dip", evidence)

    def test_dip_under_two_failures_is_inconclusive(self) -> None:
        failure = "--set=fault.1={target='fabric-link', plane=1, kind='down', at='110us'}"
        verdict, evidence = self.judge_promise("P3", OBLIVIOUS_FAILOVER, "--control", failure)
        self.assertEqual(verdict, "inconclusive")
        self.assertIn("1 of the 2 failures had no window", evidence)

    def test_fault_that_cannot_cause_the_dip_leaves_it_broken(self) -> None:
        for keys in ("target='nic', nic=15", "target='nic', nic=0, at='1h'"):
            fault = f"--set=fault.1={{{keys}, kind='drop', probability=0.5}}"
            options = ("--control", "--set=traffic.0.hosts=0-7", fault)
            self.assertEqual(self.judge_promise("P3", OBLIVIOUS_FAILOVER, *options)[0], "broken")

    def test_fault_that_ends_before_the_first_post_leaves_a_dip_broken(self) -> None:
        options = ("--control", "--set=traffic.0.start=2ms", "--set=fault.0.at=2100us")
        for duration, expected_verdict in (("2ms", "broken"), ("2050us", "inconclusive")):
            fault = f"--set=fault.1={{target='spine', kind='drop', probability=0.02, duration='{duration}'}}"
            verdict, _ = self.judge_promise("P3", OBLIVIOUS_FAILOVER, *options, fault)
            self.assertEqual(verdict, expected_verdict, duration)

    def test_failure_that_no_test_could_fail_is_not_tested(self) -> None:
        for options in (
            ["--set=fault.0.duration=150us"],
            ["--set=fault.1={target='spine', kind='delay', extra_delay='1ns', at='200us'}"],
            ["--set=traffic.0.size=3MB"],
            ["--set=traffic.0.hosts=0-7", "--set=fault.0={target='leaf', leaf=3, kind='down'}"],
        ):
            self.assertEqual(self.judge_promise("P3", FAILOVER, *options)[0], "not_tested", options)

    def test_failed_write_counts_against_the_faults_that_it_met(self) -> None:
        options = ("--set=fault.0.silent=true", *SINGLE_PATH)
        unused_fault = "--set=fault.1={target='spine', kind='delay', extra_delay='1ns', at='1h'}"
        verdict, _ = self.judge_promise("P3", FAILOVER, *options, unused_fault, expected_status=1)
        self.assertEqual(verdict, "broken")
        crash = "--set=fault.1={target='host', host=3, kind='crash', at='200us'}"
        verdict, _ = self.judge_promise("P3", FAILOVER, crash, expected_status=1)
        self.assertEqual(verdict, "not_tested")

    def test_error_from_a_fault_before_the_post_is_not_blamed_on_a_failure(self) -> None:
        link = "--set=fault.0={target='fabric-link', plane=0, leaf=1, spine=0, kind='down'}"
        later_ring = "--set=traffic.1={pattern='ring', size='1MB', start='1021us'}"
        for keys in ("target='host', host=4, kind='crash'", "target='nic', nic=4, kind='down'"):
            fault = f"--set=fault.1={{{keys}, at='20us', duration='1ms'}}"
            options = (link, later_ring, fault, "--set=transport.timeout=1000us")
            verdict, _ = self.judge_promise("P3", FAILOVER, *options, expected_status=1)
            self.assertEqual(verdict, "not_tested", keys)

    def test_wait_of_a_dependent_block_is_no_dip(self) -> None:
        later_ring = "--set=traffic.1={pattern='ring', size='12MB', after='first', compute='20us'}"
        verdict, _ = self.judge_promise("P3", FAILOVER, "--set=traffic.0.name=first", later_ring)
        self.assertEqual(verdict, "held")

    def test_late_post_on_typical_hardware_holds(self) -> None:
        options = ("--set=traffic.0.start=400us", "--set=hardware.preset=typical")
        self.assertEqual(self.judge_promise("P3", FAILOVER, "--set=fabric.planes=8", *options)[0], "held")

    def test_slow_all_reduce_on_typical_hardware_is_broken(self) -> None:
        options = ["--set=fabric.planes=8", "--set=hardware.preset=typical", "--control"]
        options += ["--set=traffic.0.pattern=all-reduce", "--set=fault.0.at=50us"]
        self.assertEqual(self.judge_promise("P3", OBLIVIOUS_FAILOVER, *options)[0], "broken")

    def test_leaf_without_any_event_is_judged(self) -> None:
        self.write_file("writes.csv", "src,dst,bytes,start_ns\n0,4,40MB,0\n8,12,10MB,0\n")
        stall = "target='nic', nic=8, kind='delay', extra_delay='2ms', duration='2ms'"
        options = ["--set=traffic.0={pattern='list', file='writes.csv'}"]
        self.judge_promise("P3", FAILOVER, *options, f"--set=fault.1={{{stall}}}")
        pace = self.read_summary("last")["faults"][0]["pace"]
        self.assertEqual((pace["score"], pace["nic"], pace["start_ns"]), (0, 12, 300_000))

    def test_recovery_time_ends_with_the_next_fault(self) -> None:
        self.write_file("job.toml", FAILOVER + PLANTED_STALL.replace('"100us"', '"400us"'))
        output = self.run_spray("run", "job.toml", "--output=out")
        failure, stall = self.read_summary("out")["faults"]
        self.assertLess(failure["recovery_ns"], 200_000)
        self.assertEqual(failure["isolated_recovery_ns"], failure["recovery_ns"])
        self.assertGreater(stall["recovery_ns"], 250_000)
        self.assertRegex(output, r"P3 +held\n")

    def test_faults_that_start_together_share_a_recovery_time_if_they_meet_traffic(self) -> None:
        faults = (
            f"--set=fault.{index}={{target='nic-link', nic={nic}, kind='down', at='100us'}}"
            for index, nic in enumerate((15, 0, 4))
        )
        self.judge_promise("P3", FAILOVER, "--set=traffic.0.hosts=0-7", *faults)
        idle, first, second = (fault["recovery_ns"] for fault in self.read_summary("last")["faults"])
        self.assertIsNone(idle)
        self.assertIsNotNone(first)
        self.assertEqual(first, second)

    def test_flap_is_judged(self) -> None:
        flap = OBLIVIOUS_FAILOVER.replace('"down"', '"flap"\nperiod = "100us"\ndown_time = "90us"')
        self.assertEqual(self.judge_promise("P3", flap)[0], "inconclusive")
        self.assertEqual(self.judge_promise("P3", flap, "--control")[0], "broken")

    def test_control_prints_no_cost_if_writes_failed(self) -> None:
        crash = "--set=fault=[{target='host', host=0, kind='crash', at='5us', duration='10us'}]"
        output = self.run_spray(
            "run", "job.toml", crash, "--control", "--output=out", expected_status=1
        )
        self.assertIn("without the faults; not comparable, since writes failed", output)

    def test_control_is_the_run_without_faults_and_changes_nothing_else(self) -> None:
        steps = "--set=job.steps=2"
        digest = self.compute_digest("job.toml", steps)
        self.compute_digest("job.toml", steps, "--set=fault=[]")
        output = self.run_spray("run", "job.toml", steps, "--control", "--output=out")

        summary = self.read_summary("out")
        self.assertEqual(summary["digest"], digest)
        self.assertEqual(
            [step["control_slowest_ns"] for step in summary["steps"]],
            [step["slowest_ns"] for step in self.read_summary("last")["steps"]],
        )
        del summary["promises"][2], summary["run"]
        self.compute_digest("job.toml", steps)
        expected_summary = self.read_summary("last")
        del expected_summary["promises"][2], expected_summary["run"]
        for step in summary["steps"]:
            step["control_slowest_ns"] = None
        self.assertEqual(summary, expected_summary)
        self.assertRegex(output, r"without the faults, which \w+ [\d.,]+ us")
        self.assertCountEqual(
            [path.name for path in (self.directory / "out").iterdir()],
            [path.name for path in (self.directory / "last").iterdir()],
        )
        error = self.run_spray("run", "job.toml", "--control", "--output=out", expected_status=2)
        self.assertIn("holds an earlier run", error)

    def test_later_traffic_does_not_mask_a_slow_incast(self) -> None:
        result = self.judge_promise("P4", SLOW_INCAST)
        self.assertEqual(result[0], "broken")
        late_ring = "--set=traffic.1={pattern='ring', size=1, start='100ms'}"
        verdict, evidence = self.judge_promise("P4", SLOW_INCAST, late_ring)
        self.assertEqual(verdict, "broken")
        self.assertEqual(evidence.partition(" The worst")[0], result[1].partition(" The worst")[0])

    def test_stall_under_a_fault_is_reported_for_an_incast_that_ends_in_time(self) -> None:
        options = ["--set=fabric={hosts=2, nics_per_host=1, nics_per_leaf=1, planes=1, spines=2}"]
        options.append("--set=traffic.0.size=50MB")
        self.assertEqual(self.judge_promise("P4", SLOW_INCAST, *options)[0], "held")
        stall = "target='spine', kind='down', silent=true, at='1ms', duration='2ms'"
        results = []
        # The single path crosses one of the spines, and does not move to the other.
        for spine in range(2):
            fault = f"--set=fault.0={{{stall}, spine={spine}}}"
            verdict, evidence = self.judge_promise("P4", SLOW_INCAST, *options, fault)
            results.append((self.read_summary("last")["traffic"][0]["max_stall_ns"], verdict, evidence))
        stall_ns, verdict, evidence = max(results)
        self.assertEqual(verdict, "not_tested")
        self.assertRegex(evidence, r" [12]\.\d\dx the fair-share time")
        self.assertGreater(stall_ns, 1_900_000)

    def test_miss_under_a_fault_is_not_tested_and_prints_its_ratio(self) -> None:
        self.write_file("job.toml", SMALL_INCAST)
        for keys in (
            "target='nic', nic=8, kind='delay', extra_delay='2ms'",
            "target='host', host=1, kind='pause', at='100us', duration='5ms'",
            "target='host', host=0, kind='pause', duration='5ms'",
        ):
            output = self.run_spray("run", "job.toml", f"--set=fault=[{{{keys}}}]", "--output=out", "--overwrite")
            self.assertRegex(output, r"P4 +not_tested\. .* \d\d\.\d\dx the fair-share time.* fault 0 covers")

    def test_incast_within_the_limits_holds_under_a_fault(self) -> None:
        fault = "--set=fault=[{target='spine', kind='down', at='20us', silent=true}]"
        self.assertEqual(self.judge_promise("P4", SMALL_INCAST, fault)[0], "held")

    def test_lone_write_on_an_idle_fabric_holds(self) -> None:
        for options in (
            ("--set=fabric.link_delay=200ns", "--set=hardware.preset=typical"),
            ("--set=fabric.link_rate=1Gbps",),
        ):
            verdict, _ = self.judge_promise("P4", SLOW_INCAST, "--set=traffic.0.size=4KiB", *options)
            self.assertEqual(verdict, "held", options)

    def test_fault_on_other_paths_or_at_other_times_excuses_no_miss(self) -> None:
        for keys in ("nic=1", "nic=0, duration='50us'", "nic=0, at='1ms'"):
            options = (f"--set=fault=[{{target='nic', kind='down', {keys}}}]", "--set=traffic.0.start=100us")
            self.assertEqual(self.judge_promise("P4", SLOW_INCAST, *options)[0], "broken", keys)

    def test_broken_step_outranks_a_slower_one_under_a_fault(self) -> None:
        fault = "--set=fault=[{target='nic', nic=0, kind='down', duration='5ms'}]"
        self.assertEqual(self.judge_promise("P4", SLOW_INCAST, fault)[0], "not_tested")
        self.assertEqual(self.judge_promise("P4", SLOW_INCAST, fault, "--set=job.steps=2")[0], "broken")

    def test_incast_that_a_crash_fails_is_not_tested(self) -> None:
        crash = "--set=fault=[{target='host', host=1, kind='crash', at='1us'}]"
        verdict, evidence = self.judge_promise("P4", SMALL_INCAST, crash, expected_status=1)
        self.assertEqual(verdict, "not_tested")
        self.assertRegex(evidence, "writes to NIC 0 failed.* fault 0 covers")

    def test_writes_to_one_buffer_are_not_tested(self) -> None:
        options = ("--set=traffic.0.size=4KiB", "--set=traffic.0.writes=64", "--set=traffic.0.senders=2")
        verdict, evidence = self.judge_promise("P4", SMALL_INCAST, *options, "--set=traffic.0.overlap=true")
        self.assertEqual(verdict, "not_tested")
        self.assertIn("`overlap`", evidence)

    def test_writes_that_a_pause_delayed_break_no_later_incast(self) -> None:
        scenario = """fabric = { hosts = 4 }
traffic = [{ pattern = "incast", hosts = "1-1", senders = 8, size = "4MB" },
           { pattern = "incast", hosts = "2-2", senders = 1, size = "2MB", start = "2050us" }]
fault = [{ target = "host", host = 1, kind = "pause", at = "1us", duration = "2ms" }]
"""
        self.assertEqual(self.judge_promise("P4", scenario)[0], "not_tested")
        # The paused writes have ended by then, and do not excuse a write on one of eight ports.
        options = ("--set=transport.path_selection=single-path", "--set=traffic.0.size=4KiB")
        verdict, _ = self.judge_promise("P4", scenario, *options, "--set=traffic.1.start=4ms")
        self.assertEqual(verdict, "broken")

    def test_bytes_are_owed_only_once_they_can_have_arrived(self) -> None:
        options = ["--set=traffic.0.start=400us", "--set=fabric.planes=8"]
        options.append("--set=fabric.link_rate=1Gbps")
        self.assertEqual(self.judge_promise("P3", FAILOVER, *options)[0], "held")

    def test_writes_that_overlap_only_after_a_failure_are_no_dip(self) -> None:
        # Without the failure the first write ends at 414 us, before the second takes its share.
        self.write_file("rows.csv", "src,dst,bytes,start_ns\n0,40,40MB,0\n0,48,40MB,420000\n")
        scenario = """fabric = { hosts = 8 }
traffic = [{ pattern = "list", file = "rows.csv" }]
fault = [{ target = "plane", kind = "down", at = "50us" }]
"""
        verdict, evidence = self.judge_promise("P3", scenario, "--control")
        self.assertEqual(verdict, "inconclusive")
        self.assertIn("it got 85% of an equal share", evidence)

    def test_overlap_that_only_a_slow_transport_has_excuses_no_dip(self) -> None:
        # At 85% of the surviving capacity the first ring would end at 1,147 us.
        later_ring = "--set=traffic.1={pattern='permutation', size='12MB', start='1200us'}"
        verdict, _ = self.judge_promise("P3", OBLIVIOUS_FAILOVER, "--control", later_ring)
        self.assertEqual(verdict, "broken")

    def test_overlap_with_one_byte_excuses_no_dip(self) -> None:
        self.write_file("overlap.toml", OBLIVIOUS_FAILOVER)
        later_writes = "--set=traffic.1={pattern='permutation', size=1, start='500us'}"
        self.compute_digest("overlap.toml", "--control", "--set=fault.0.duration=900us", later_writes)
        self.assertEqual(self.read_summary("last")["promises"][2]["verdict"], "broken")

    def test_evidence_does_not_deny_a_failure_without_another_path(self) -> None:
        self.write_file("job.toml", FAILOVER + 'duration = "100us"')
        self.compute_digest("job.toml", "--set=fabric.planes=1")
        self.assertIn("covers only failures", self.read_summary("last")["promises"][2]["evidence"])


class ExceededLimitTest(VerdictTestCase):
    def assert_exceeded(self, name: str, expected: bool | None, expected_verdict: str) -> None:
        [promise] = [entry for entry in self.read_summary("last")["promises"] if entry["name"] == name]
        self.assertEqual((promise["limit_exceeded"], promise["verdict"]), (expected, expected_verdict))
        self.assertEqual(promise["evidence"].startswith("Limit exceeded: "), expected is True)

    def test_large_step_reports_a_low_pace_that_no_bottleneck_explains(self) -> None:
        _, evidence = self.judge_promise("P3", LARGE_STEP, "--control")
        self.assert_exceeded("P3", True, "inconclusive")
        self.assertRegex(evidence, r"^Limit exceeded: a pace below 85% after fault 0\.")
        self.assertIsNone(self.read_summary("last")["faults"][0]["pace"])

    def test_large_step_behind_slow_uplinks_exceeds_no_limit(self) -> None:
        options = ("transport={}", "fabric.spines=2", "traffic.0.pattern=all-to-all", "traffic.0.size=1MB")
        self.judge_promise("P3", LARGE_STEP, *(f"--set={option}" for option in options))
        self.assert_exceeded("P3", None, "inconclusive")

    def test_failover_miss_is_reported_without_a_control(self) -> None:
        _, evidence = self.judge_promise("P3", OBLIVIOUS_FAILOVER)
        self.assert_exceeded("P3", True, "inconclusive")
        self.assertRegex(evidence, r"^Limit exceeded: [^.]*a pace below 85% after fault 0\.")
        self.assert_exceeded("P4", None, "not_tested")
        self.judge_promise("P3", FAILOVER)
        self.assert_exceeded("P3", False, "held")
        self.judge_promise("P3", FAILOVER, "--set=fault.0.duration=150us")
        self.assert_exceeded("P3", None, "not_tested")

    def test_later_crash_does_not_hide_a_slow_recovery(self) -> None:
        crash = "--set=fault.2={target='host', host=3, kind='crash', at='900us'}"
        self.judge_promise("P3", FAILOVER + PLANTED_STALL, crash, expected_status=1)
        self.assert_exceeded("P3", True, "not_tested")
        self.judge_promise("P3", FAILOVER, crash.replace("fault.2", "fault.1"), expected_status=1)
        self.assert_exceeded("P3", None, "not_tested")

    def test_crash_in_a_later_step_does_not_hide_a_low_pace(self) -> None:
        options = ("--set=fault.0.at=0us", "--set=job={steps=2, step_period='100ms'}")
        crash = "--set=fault.1={target='host', host=3, kind='crash', at='100.1ms'}"
        _, evidence = self.judge_promise("P3", OBLIVIOUS_FAILOVER, *options, crash, expected_status=1)
        self.assert_exceeded("P3", True, "not_tested")
        self.assertRegex(evidence, r"^Limit exceeded: a pace below 85% after fault 0\.")

    def test_incast_miss_is_reported_under_a_fault(self) -> None:
        self.judge_promise("P4", SMALL_INCAST, "--set=fault=[{target='nic', nic=8, kind='delay', extra_delay='2ms'}]")
        self.assert_exceeded("P4", True, "not_tested")
        self.judge_promise("P4", SMALL_INCAST)
        self.assert_exceeded("P4", False, "held")


class IdleFlapTest(CliTestCase):
    def test_flap_without_traffic_hides_no_dip(self) -> None:
        self.write_file(
            "job.toml",
            """fabric = { hosts = 7, nics_per_host = 1, nics_per_leaf = 2, planes = 2 }
transport = { congestion_control = "nscc", path_selection = "oblivious" }
traffic = [{ pattern = "ring", size = "20MB", hosts = "0-5", start = "300us" }]
fault = [
  { target = "plane", plane = 1, kind = "down", silent = true, at = "100us" },
  { target = "nic-link", nic = 6, plane = 0, kind = "flap", period = "210us", down_time = "5us" },
]""",
        )
        self.compute_digest("job.toml", "--control")
        self.assertEqual(self.read_summary("last")["promises"][2]["verdict"], "broken")


class SlowVerdictTest(VerdictTestCase):
    def test_many_writes_beside_many_dead_links_are_judged_before_the_timeout(self) -> None:
        # Work that grows with the writes times the square of the faults exceeds the timeout of run_spray.
        scenario = """fabric = { hosts = 65 }
traffic = [{ pattern = "incast", size = 64, writes = 300 }]
fault = [{ target = "fabric-link", kind = "down", count = 2400 }]
"""
        self.assertIn("512-to-1: p99 is", self.judge_promise("P4", scenario)[1])


class ControlOnWorkersTest(ClusterTestCase):
    def test_workers_run_the_control_and_a_resume_keeps_it(self) -> None:
        self.write_file("job.toml", OBLIVIOUS_FAILOVER + "[job]\nsteps = 8\n")
        coordinator = self.start_coordinator(2, "--control")
        inject = ("inject", self.address, "--token-file=token", "target=spine", "kind=down")
        self.assertIn("control run", self.run_spray(*inject, expected_status=3))
        workers = self.start_workers(2)
        coordinator.wait_for_log("listening at")
        coordinator.kill_process()
        coordinator = self.start_coordinator(2, "--control", "--resume")

        for process in [coordinator, *workers]:
            self.assertEqual(process.wait_for_exit(), 0, process.log)
        self.assertEqual(coordinator.log.count("listening at"), 1)
        self.compute_digest("job.toml", "--control")
        summary, expected_summary = self.read_summary("out"), self.read_summary("last")
        del summary["run"], expected_summary["run"]
        self.assertEqual(summary, expected_summary)
        self.assertEqual(summary["promises"][2]["verdict"], "broken")
