"""The order of the Makefile's commands."""

import unittest

from cli_testing import SCENARIO_DIRECTORY, run_program


class MakefileTest(unittest.TestCase):
    def test_the_test_packages_are_installed_before_cmake_looks_for_them(self) -> None:
        result = run_program(["make", "--dry-run", "test"], SCENARIO_DIRECTORY.parent, check=True)

        before_configuration = result.stdout.partition("cmake --preset")[0]
        self.assertRegex(before_configuration, r"install-dependencies.* test\b")
