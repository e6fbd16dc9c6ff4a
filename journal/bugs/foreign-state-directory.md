# A worker read another user's state directory

Found by an independent test.

**Symptom.** Another local user left a directory under the default name, `spray-state-UID`. The worker logged that it was foreign and offered its records anyway, so `--resume` ran that user's injected fault.
With an index out of range in that fault, the worker crashed. The opposite mistake made the systemd unit store nothing: the check refused root's link to the service's own directory, and only logged that.

**Cause.** Only writes checked the owner, and they checked the link and not its target. Stored faults were decoded without any range check.

**Fix.** Every access goes through `open_state_directory`, which checks the parents, the links and the opened descriptor, and uses that descriptor. Each file's owner is checked too, for sticky directories.
A worker whose directory can never work exits with status 2 at its start. `validate_faults` passes each stored fault through the parser of `[[fault]]` tables, so there is one validation.

A world-writable parent of root's is accepted, because a Kubernetes `emptyDir` is one. Another user can then rename the directory, which looks like an empty disk, but cannot substitute its contents.

**Cost.** A `--state-dir` that is below another user's directory, or writable by everyone and not sticky, is refused.

**Tests.** `state_directory_test.py`, `stored_fault_test.cpp`.
