"""Prints the ids of the working directory's tests as a CMake list, so that CTest runs them in parallel."""

import sys
import unittest
from collections.abc import Iterator


def list_test_ids(suite: unittest.TestSuite) -> Iterator[str]:
    for test in suite:
        yield from list_test_ids(test) if isinstance(test, unittest.TestSuite) else [test.id()]


loader = unittest.TestLoader()
print(";".join(list_test_ids(loader.discover(".", pattern="*_test.py"))), end="")
if loader.errors:
    sys.exit("\n".join(map(str, loader.errors)))
