"""The memory estimate against the measured peak, and runs that lack memory."""

import re
import subprocess
import unittest

from cli_testing import PROGRAM, PROGRAM_TIMEOUT_SECONDS, CliTestCase, run_program, wait_until
from machine_network import can_create_namespaces

SCENARIO = """
fabric = { hosts = 16, nics_per_host = 2 }
output = { writes = false }
traffic = [{ pattern = "ring", size = "1KiB" }]
"""
FAULT_PROCESS = '{ target="fabric-link", kind="down", per_hour=10000, repair_time="5ms" }'
# A child's peak starts at that of the process that forks it, so a small one does.
PEAK_SCRIPT = """
import resource, subprocess, sys
subprocess.run(sys.argv[1:], stdout=subprocess.DEVNULL, check=True)
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss * 1024)
"""


class EstimateTestCase(CliTestCase):
    def check_estimate(self, *assignments: str) -> None:
        self.write_file("job.toml", SCENARIO)
        arguments = ["job.toml", "--threads=1", *(f"--set={text}" for text in assignments)]
        estimate = re.findall(r"memory +([\d.]+) MiB", self.run_spray("check", *arguments))[0]
        command = ["python3", "-c", PEAK_SCRIPT, PROGRAM, "run", "--output=out", *arguments]
        peak_size = int(run_program(command, self.directory, check=True).stdout)

        self.assertGreater(peak_size, 50 << 20)
        self.assertLess(abs(float(estimate) * 2**20 / peak_size - 1), 0.5, (estimate, peak_size))
        self.assertGreater(self.read_summary("out")["run"]["peak_rss_bytes"], 0.9 * peak_size)


class SlowMemoryEstimateTest(EstimateTestCase):
    def test_short_writes_before_a_long_write(self) -> None:
        self.check_estimate(
            "fabric={ hosts=32 }",
            'traffic.0={ pattern="all-to-all", size=64, writes=32 }',
            'traffic.1={ pattern="ring", size="32MB", start="1ms" }',
        )

    def test_real_payloads_with_a_large_mtu(self) -> None:
        self.check_estimate(
            "fabric={ hosts=64 }",
            "job.payload=bytes",
            "transport.mtu=9000",
            'traffic.0={ pattern="all-to-all", size="256KiB" }',
        )

    def test_dead_plane_beside_few_peers(self) -> None:
        self.check_estimate(
            "fabric={ hosts=128, nics_per_leaf=256 }",
            'traffic.0={ pattern="all-to-all", size="1MiB", group_size=8, placement="random" }',
            'fault=[{ target="plane", kind="down", at="20us", silent=true }]',
        )

    def test_short_writes_with_jitter_beside_a_dead_plane(self) -> None:
        self.check_estimate(
            "fabric={ hosts=1024, nics_per_leaf=256 }",
            'traffic.0={ pattern="all-to-all", size=["16kB", "256kB"], group_size=8, placement="random", jitter="20us" }',
            'fault=[{ target="plane", kind="down", at="20us", silent=true }]',
        )

    def test_parity_of_real_payloads_with_the_largest_mtu(self) -> None:
        self.check_estimate(
            "fabric={ hosts=64, nics_per_leaf=256 }",
            "job.payload=bytes",
            "transport.mtu=65536",
            'traffic.0={ pattern="all-to-all", size=["128KiB", "1MiB"], group_size=8, placement="random" }',
            'fault=[{ target="plane", kind="down", silent=true }]',
        )

    def test_rounds_of_a_ring_are_not_in_flight_together(self) -> None:
        self.check_estimate(
            "fabric={ hosts=512, nics_per_leaf=256 }",
            'traffic.0={ pattern="all-reduce", size="500kB", group_size=16, placement="random" }',
        )

    def test_baseline_with_a_stripe_for_each_packet(self) -> None:
        self.check_estimate(
            "fabric={ hosts=128 }",
            'transport={ path_selection="reps", congestion_control="nscc" }',
            'traffic.0={ pattern="all-to-all", size="256KiB", group_size=16, placement="random" }',
        )

    def test_many_steps(self) -> None:
        self.check_estimate("fabric.hosts=2", "job.steps=30000")

    def test_many_steps_with_a_critical_path(self) -> None:
        self.check_estimate("fabric.hosts=2", "job.steps=15000", "traffic.rounds=3")

    def test_many_steps_with_a_chain_of_blocks(self) -> None:
        block = 'traffic.{0}={{ pattern="ring", size=1, name="b{0}", after="b{1}" }}'
        chain = [block.format(index, index - 1) for index in range(1, 50)]
        self.check_estimate("fabric.hosts=2", "job.steps=1500", "traffic.name=b0", *chain)

    def test_small_bins_of_every_nic(self) -> None:
        bins = ("output.bin=100ns", "output.watch_nics=all")
        self.check_estimate("traffic.size=512MiB", "hardware.preset=typical", *bins)

    def test_incast_of_many_writes(self) -> None:
        self.check_estimate("traffic.pattern=incast", "traffic.senders=30", "traffic.writes=6000")

    def test_many_faults(self) -> None:
        self.check_estimate("job.steps=120", f"fault_process=[{FAULT_PROCESS}]")

    def test_retransmissions_of_many_steps(self) -> None:
        fault = 'fault=[{ target="plane", count=8, kind="drop", probability=0.3, silent=true }]'
        hosts = ("fabric.hosts=2", "fabric.nics_per_host=8")
        self.check_estimate(*hosts, "traffic.size=64KiB", "job.steps=500", fault)


class BriefLossEstimateTest(CliTestCase):
    def estimate_mebibytes(self, *assignments: str) -> float:
        self.write_file("job.toml", SCENARIO)
        options = [f"--set={text}" for text in ("fabric.hosts=2", "job.steps=4000", *assignments)]
        output = self.run_spray("check", "job.toml", "--threads=1", *options)
        return float(re.findall(r"memory +([\d.]+) MiB", output)[0])

    def test_loss_in_one_step_is_not_counted_for_every_step(self) -> None:
        size = "traffic.size=256KiB"
        fault = 'fault=[{ target="plane", count=8, kind="drop", probability=0.5, duration="20us" }]'
        self.assertLess(self.estimate_mebibytes(size, fault), 1.5 * self.estimate_mebibytes(size))


@unittest.skipUnless(can_create_namespaces(), "needs root and namespaces")
class ControlGroupTest(CliTestCase):
    """A private mount shows the directory "groups" as /sys/fs/cgroup."""

    LAUNCHER = ("unshare", "--mount", "sh", "-c", 'mount --bind groups /sys/fs/cgroup && exec "$@"', "sh")

    def make_command(self, *options: str) -> list[str]:
        return [*self.LAUNCHER, PROGRAM, "run", "job.toml", "--output=out", "--threads=1", *options]

    def set_limit(self, name: str) -> None:
        path = self.directory / "groups" / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text("1000000\n")

    def test_a_limit_of_version_1_refuses_the_run(self) -> None:
        self.set_limit("memory/memory.limit_in_bytes")

        result = run_program(self.make_command(), self.directory)

        self.assertEqual(result.returncode, 2)
        self.assertIn("the run needs about", result.stderr)

    def test_a_processor_quota_of_version_1_limits_the_threads(self) -> None:
        (self.directory / "groups/cpu").mkdir(parents=True)
        self.write_file("groups/cpu/cpu.cfs_period_us", "100000\n")
        thread_counts: list[int] = []
        for quota in -1, 50_000, 150_000:
            self.write_file("groups/cpu/cpu.cfs_quota_us", f"{quota}\n")
            output = run_program([*self.LAUNCHER, PROGRAM, "check", "job.toml"], self.directory).stdout
            thread_counts += map(int, re.findall(r"on (\d+) threads", output))

        self.assertEqual(thread_counts[1:], [1, min(2, thread_counts[0])])

    def test_a_control_run_counts_towards_the_estimate(self) -> None:
        self.set_limit("memory.max")
        for options, peak_mebibytes in {(): 249, ("--control",): 318}.items():
            self.write_file("job.toml", SCENARIO)
            command = self.make_command("--set=fabric.hosts=2", "--set=job.steps=100000", *options)
            message = run_program(command, self.directory).stderr
            estimate = float(re.findall(r"needs about ([\d.]+) MiB", message)[0])
            self.assertAlmostEqual(estimate / peak_mebibytes, 1, delta=0.1)

    def test_a_run_that_exhausts_its_memory_keeps_its_steps(self) -> None:
        (self.directory / "groups").mkdir()
        path = self.directory / "out/writes.csv"
        command = self.make_command("--set=job.steps=80000")
        process = self.enterContext(
            subprocess.Popen(command, cwd=self.directory, stderr=subprocess.PIPE, text=True)
        )
        self.addCleanup(process.kill)
        wait_until(lambda: path.exists() and path.stat().st_size > 100_000)

        self.set_limit("memory.max")

        self.assertIn("out of memory", process.communicate(timeout=PROGRAM_TIMEOUT_SECONDS)[1])
        self.assertEqual(process.returncode, 3)
        step_count = len(self.read_summary("out")["steps"])
        self.assertGreater(step_count, 0)
        self.assertEqual(len(self.read_rows("out/writes.csv")), step_count * 16 * 7)
