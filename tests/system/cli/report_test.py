"""Opens report.html in Chromium, and reads what the page shows."""

import json
import os
import re
import shutil
import unittest
from collections import Counter
from pathlib import Path

from cli_testing import CASE_DIRECTORY, SCENARIO_DIRECTORY, CliTestCase, run_program

BROWSER = shutil.which("chromium") or shutil.which("google-chrome")
BROWSER_OPTIONS = [
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--enable-logging=stderr",
    *(["--no-sandbox"] if os.geteuid() == 0 else []),
]


def render_page(test: CliTestCase, path: Path) -> str:
    """Returns the DOM of `path` after its scripts ran, without those scripts."""
    profile = f"--user-data-dir={test.directory / 'profile'}"
    result = run_program(
        [str(BROWSER), *BROWSER_OPTIONS, profile, "--dump-dom", path.as_uri()], check=True
    )
    # A script error and a blocked request both print to the console.
    test.assertNotIn(":CONSOLE", result.stderr)
    return result.stdout.partition("<script")[0]


@unittest.skipUnless(BROWSER, "needs chromium on PATH")
class ReportTest(CliTestCase):
    def render_report(self) -> str:
        return render_page(self, self.directory / "last/report.html")

    def test_report_names_the_slow_link_on_the_critical_path(self) -> None:
        self.write_file(
            "slow.toml",
            """fabric = { hosts = 8, nics_per_leaf = 8 }
traffic = [{ name = "<i>grads</i>", pattern = "all-reduce", size = "8MB" }]
fault = [{ target = "nic-link", kind = "degrade", rate = "50Gbps", nic = 9, plane = 6 }]
""",
        )
        self.compute_digest("slow.toml")
        page = self.render_report()

        self.assertIn("<strong>Fault 0: degrade to 50Gbps on nic-link (nic 9, plane 6).", page)
        self.assertIn("Critical path of step 0", page)
        self.assertIn("0: &lt;i&gt;grads&lt;/i&gt;", page)

    def test_report_keeps_a_name_that_looks_like_a_time(self) -> None:
        self.compute_digest("job.toml", "--set=traffic.0.name=replica 2 us-east")
        page = self.render_report()

        self.assertIn("0: replica 2 us-east", page)
        self.assertIn("within 200&nbsp;µs", page)

    def test_report_names_no_healthy_component_beside_a_gray_link(self) -> None:
        self.compute_digest(str(CASE_DIRECTORY / "gray-fabric-link.toml"))
        page = self.render_report()

        names = set(re.findall(r"(?:link|switch) \(plane [^)]*\)", page))
        self.assertEqual(names, {"link (plane 3, leaf 1, spine 17)"})

    def test_report_names_the_hot_receiver(self) -> None:
        scenario = str(SCENARIO_DIRECTORY / "moe.toml")
        sizes = '--set=traffic.0.size=["100kB", "800kB"]'
        self.compute_digest(scenario, "--set=fabric.hosts=32", "--set=job.steps=1", sizes)
        received_sizes: Counter[str] = Counter()
        for row in self.read_rows("last/writes.csv"):
            received_sizes[row["dst"]] += int(row["bytes"])

        [(expected_nic, _)] = received_sizes.most_common(1)
        self.assertIn(f"Hot receiver: NIC {expected_nic} (", self.render_report())

    def test_report_names_the_fault_behind_failed_writes(self) -> None:
        crash = '[[fault]]\ntarget = "host"\nkind = "crash"\nhost = 3\nat = "5us"\n'
        self.write_file("crash.toml", self.read_file("job.toml") + crash)
        self.run_spray("run", "crash.toml", "--output=last", expected_status=1)
        page = self.render_report()

        self.assertRegex(page, r"<strong>\d+ writes failed\.</strong>")
        self.assertIn("<strong>Down host 3.</strong>", page)
        self.assertIn("On its paths: crash on host (host 3)", page)


@unittest.skipUnless(BROWSER, "needs chromium on PATH")
class SlowGrayLinkReportTest(CliTestCase):
    """A few losses can fit the link's spine too, so no single seed must confirm the link."""

    DECISIVE_LOSS_COUNT = 8

    def test_report_names_the_gray_link(self) -> None:
        options = ("--set=fabric.hosts=32", "--set=traffic.0.rounds=16")
        confirmed_count = 0
        for seed in range(1, 21):
            self.compute_digest(str(SCENARIO_DIRECTORY / "gray-ring.toml"), *options, f"--seed={seed}")
            link, *others = self.read_rows("last/suspects.csv")
            name = [link[key] for key in ("target", "plane", "leaf", "spine", "symptom")]
            self.assertEqual(name, ["fabric-link", "3", "5", "9", "lossy"], seed)
            self.assertNotIn("confirmed", [row["status"] for row in others], seed)
            if link["status"] != "confirmed":
                loss_count = self.read_summary("last")["faults"][0]["lost_packets"]
                self.assertLess(loss_count, self.DECISIVE_LOSS_COUNT, seed)
            elif (confirmed_count := confirmed_count + 1) == 1:
                self.check_page(render_page(self, self.directory / "last/report.html"))
        self.assertGreaterEqual(confirmed_count, 14)

    def check_page(self, page: str) -> None:
        self.assertIn("<strong>Lossy link (plane 3, leaf 5, spine 9).</strong> Confirmed", page)
        self.assertGreaterEqual(page.count("<canvas"), 5)
        self.assertEqual(len(re.findall('class="badge (?:held|broken|not_tested|inconclusive)[ "]', page)), 5)


class WriteCauseTest(CliTestCase):
    def find_last_cause(self, rows: str, *options: str) -> tuple[str, str]:
        """Returns the cause of the last write of a list, and its explanation."""
        self.write_file("rows.csv", "src,dst,bytes,start_ns\n" + rows)
        traffic = "--set=traffic.0={pattern='list', file='rows.csv'}"
        self.compute_digest("job.toml", traffic, "--set=fault=[]", *options)
        page = self.read_file("last/report.html")
        data = json.loads(page.partition('<script id="data"')[2].partition(">")[2].partition("<")[0])
        return data["last_writes"][0]["cause"], data["last_writes"][0]["explanation"]

    def test_idle_time_before_a_write_is_no_load(self) -> None:
        delay = "--set=fault=[{target='nic', nic=8, kind='delay', extra_delay='50us'}]"
        for rows, *options in (
            ("0,8,1MiB,0\n",),
            ("0,8,1MiB,5000000\n",),
            ("0,8,1MiB,0\n0,8,1MiB,5000000\n",),
            ("0,8,1MiB,0\n", "--set=traffic.0.start=5ms"),
            ("0,8,1MiB,0\n", "--set=traffic.0.compute=5ms"),
        ):
            self.assertEqual(self.find_last_cause(rows, delay, *options)[0], "fault on path", rows)

    def test_load_counts_from_the_start_of_its_busy_period(self) -> None:
        cause, explanation = self.find_last_cause(
            "".join(f"0,{nic},1MiB,5000000\n" for nic in (4, 8, 12))
        )
        self.assertEqual(cause, "busy sender")
        self.assertIn("whose load needs 127.8 us", explanation)
