# Two sweep failures did not name their cause

- **Found by** an independent test of the simulator, as leads.
- **Interrupt.** A sweep without workers that got SIGTERM between two runs exited with status 3 and no message, since only interrupted runs printed one. It now ends as a sweep on workers does, and names `--resume`.
- **No such block.** The first command of docs/sweeps.md, on the scenario of `spray init`, said `expected an index from 0 to 0 after "fault_process."`. It now says that the scenario has no such block, and the page says that it needs one.
- **Tests.** `test_an_interrupted_sweep_without_workers_names_resume`; the refused overrides in `scenario/parser_test.cpp`.
