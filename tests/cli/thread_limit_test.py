"""Commands on a system that refuses a new thread. Sanitizers need more address space than this."""

from cli_testing import PROGRAM, CliTestCase, run_program

# Each thread's stack takes 1 GiB of the address space.
LAUNCHER = ("prlimit", f"--stack={1 << 30}", f"--as={7 << 29}")


class SlowThreadLimitTest(CliTestCase):
    def test_a_run_that_cannot_start_its_threads_fails(self) -> None:
        command = [*LAUNCHER, PROGRAM, "run", "job.toml", "--output=out", "--threads=16"]

        result = run_program([*command, "--set=fabric.hosts=64"], self.directory)

        self.assertEqual(result.returncode, 3, result.stderr)
        self.assertRegex(result.stderr, r"cannot start thread \d+ of 16.*--threads")
