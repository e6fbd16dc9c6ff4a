"""suspects.csv against the faults that a scenario has."""

from cli_testing import CASE_DIRECTORY, CliTestCase

ALL_TO_ALL = """
[fabric]
hosts = 16
nics_per_host = 2
nics_per_leaf = 8
[[traffic]]
pattern = "all-to-all"
size = "3MB"
"""
LINK = "target='fabric-link', plane=3, leaf=1, spine=5"


class SuspectsTest(CliTestCase):
    def list_suspects(self, scenario: str, *options: str) -> list[str]:
        """Returns the first six columns of each row."""
        self.compute_digest(scenario, "--set=output.writes=false", *options)
        lines = self.read_file("last/suspects.csv").splitlines()
        self.assertTrue(lines[0].startswith("target,plane,leaf,spine,nic,symptom,"))
        return [",".join(line.split(",")[:6]) for line in lines[1:]]

    def diagnose_faults(self, faults: list[str], *options: str) -> list[str]:
        self.write_file("job.toml", ALL_TO_ALL)
        faults = [fault if " at=" in fault else f"{fault}, at='50us'" for fault in faults]
        tables = ", ".join(f"{{{fault}, silent=true}}" for fault in faults)
        return self.list_suspects("job.toml", f"--set=fault=[{tables}]", *options)

    def test_names_each_symptom_of_a_link(self) -> None:
        for kind, symptom in (
            ("'down'", "down"),
            ("'flap', period='150us', down_time='30us'", "flapping"),
            ("'drop', probability=0.1", "lossy"),
            ("'corrupt', probability=0.1", "lossy"),
            ("'degrade', rate='25Gbps'", "slow"),
            ("'delay', extra_delay='30us'", "delayed"),
            ("'delay', extra_delay='2us'", "delayed"),
        ):
            # A flapping link must be used again, and a short delay needs many sampled packets.
            size = "12MB" if "2us" in kind else "8MB" if symptom == "flapping" else "3MB"
            suspects = self.diagnose_faults([f"{LINK}, kind={kind}"], f"--set=traffic.size={size}")
            self.assertEqual(suspects, [f"fabric-link,3,1,5,,{symptom}"])
            [row] = self.read_rows("last/suspects.csv")
            self.assertIn(int(row["first_seen_ns"]), range(50_000, 150_000))

    def test_late_packets_name_a_delay_in_one_direction(self) -> None:
        fault = "target='nic-link', nic=9, plane=3, kind='delay', extra_delay='10us'"
        suspects = self.diagnose_faults([f"{fault}, direction='up'"])
        self.assertEqual(suspects, ["nic-link,3,,,9,delayed"])

    def test_dead_switches_do_not_hide_a_gray_link_of_their_plane(self) -> None:
        faults = [
            f"{LINK}, kind='drop', probability=0.2",
            "target='spine', plane=3, spine=2, kind='down'",
            "target='leaf', plane=3, leaf=0, kind='down'",
        ]
        self.assertEqual(
            self.diagnose_faults(faults, "--set=fabric.hosts=24", "--set=traffic.size=1MB"),
            ["leaf,3,0,,,down", "spine,3,,2,,down", "fabric-link,3,1,5,,lossy"],
        )

    def test_dead_spine_does_not_absorb_its_earlier_gray_link(self) -> None:
        faults = [
            f"{LINK}, kind='drop', probability=0.3, at='0us'",
            "target='spine', plane=3, spine=5, kind='down', at='300us'",
        ]
        self.assertEqual(
            self.diagnose_faults(faults, "--set=fabric.hosts=64", "--set=traffic.size=600kB"),
            ["spine,3,,5,,down", "fabric-link,3,1,5,,lossy"],
        )
        spine, link = (int(row["first_seen_ns"]) for row in self.read_rows("last/suspects.csv"))
        self.assertIn(spine, range(300_000, 330_000))
        self.assertLess(link, 100_000)

    def test_late_senders_behind_a_dead_plane_name_no_link(self) -> None:
        fault = "target='plane', plane=4, kind='down', at='200us', duration='1ms'"
        traffic = "--set=traffic=[{pattern='permutation', size=['1MB', '16MB'], jitter='2ms'}]"
        self.assertEqual(
            self.diagnose_faults([fault], traffic, "--set=fabric.hosts=64"), ["plane,4,,,,down"]
        )

    def test_two_leaves_give_candidates(self) -> None:
        self.assertCountEqual(
            self.diagnose_faults([f"{LINK}, kind='down'"], "--set=fabric.hosts=8"),
            ["fabric-link,3,0,5,,down", "fabric-link,3,1,5,,down", "spine,3,,5,,down"],
        )
        rows = self.read_rows("last/suspects.csv")
        self.assertEqual({(row["group"], row["candidates"]) for row in rows}, {("0", "3")})

    def test_entropy_labels_name_no_spine(self) -> None:
        options = "--set=transport.path_label=entropy"
        [suspect] = self.diagnose_faults([f"{LINK}, kind='drop', probability=0.3"], options)
        self.assertEqual(suspect, "fabric-link,3,1,,,lossy")

    def test_estimates_the_loss_rate_of_a_gray_port(self) -> None:
        scenario = str(CASE_DIRECTORY / "gray-nic-link.toml")
        options = "--set=fabric.hosts=12", "--set=traffic.rounds=30"
        self.assertEqual(self.list_suspects(scenario, *options), ["nic-link,2,,,77,lossy"])
        [row] = self.read_rows("last/suspects.csv")
        self.assertAlmostEqual(float(row["loss_rate"]), 0.02, delta=0.01)

    def test_congestion_names_nothing(self) -> None:
        scenario = str(CASE_DIRECTORY / "healthy-no-trimming.toml")
        options = "--set=fabric.hosts=16", "--set=fabric.port_buffer=32KiB"
        self.assertEqual(self.list_suspects(scenario, *options), [])
        self.assertGreater(self.read_summary("last")["packets"]["dropped"], 100)
        self.assertEqual(self.list_suspects(str(CASE_DIRECTORY / "masked-incast.toml")), [])


class SlowSuspectsTest(CliTestCase):
    def test_names_exactly_the_five_bad_links(self) -> None:
        self.compute_digest(str(CASE_DIRECTORY / "five-bad-links.toml"))
        self.assertCountEqual(
            [",".join(list(row.values())[:6]) for row in self.read_rows("last/suspects.csv")],
            [
                "fabric-link,3,1,9,,lossy",
                "fabric-link,5,2,20,,lossy",
                "fabric-link,6,3,4,,slow",
                "nic-link,2,,,77,lossy",
                "nic-link,1,,,10,slow",
            ],
        )
