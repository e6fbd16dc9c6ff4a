# The first `make test` left out the MPI tests

- **Found by** a count of the tests on a fresh machine: 1,232 ran, not 1,234.
- **Cause.** The target configured before it installed the test packages, and CMake leaves out the tests whose packages it does not find.
- **Fix.** It installs first.
- **Test.** `cli/makefile_test.py` checks the order in `make --dry-run test`.
