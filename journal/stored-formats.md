# Stored formats and durability

[One record of checksums](store-record.md) has since replaced the binary record and the rules of ownership below.

## Problem

Three faults, found by reading the code against fsync(2) and rename(2):

- `replace_file` renamed a temporary file without syncing it or its directory. A coordinator then
  deleted its checkpoint, so a power loss after "done" could leave empty results and nothing to resume.
  There were three ways to write a file (`report/output_file`, `cluster/files`, an `ofstream`), and one was durable.
- The record held a checksum of the executable, and any other build refused it. An upgrade, or merely
  a rebuild, stranded an interrupted run and the faults injected into it.
- A run without workers had no record, so `--resume` recomputed it even when it had finished. With
  another build, that replaced finished results without `--overwrite`.

## Durability

One module, `base/files`, now writes every file, and `report::OutputDirectory` decides which files are
a run's. Putting the removal in one place showed four more faults of the kind: `--overwrite` left list
files and a larger sweep's runs behind, deleted a user's own `.cluster` directory, removed the old
record only after it had written the new scenario, and took no lock without workers.

| Test | Verdict |
| --- | --- |
| `kill -9`, then look | Useless: the page cache survives |
| A loop device, copied while mounted | Not built. It needs root, and ext4's `auto_da_alloc` would hide a missing sync before a rename |
| Replay `strace` output on a model that keeps only what `fsync` covered | Chosen. It checks every call instead of one instant. All four of its tests fail on 0.1.0 |

## Another build's checkpoint

| Option | Verdict |
| --- | --- |
| Portable images | Rejected. Every engine structure would need a migration, and a run would mix two transports: its result would be neither build's |
| Keep the finished steps' rows, recompute silently up to them | Rejected for the same mix. It also saves no time, as the steps must be simulated anyway |
| A version 2 record that holds the scenario as text | Rejected. Version 1 would need a reader all the same, and scenario.toml already is that text |
| Freeze the start of version 1, recompute the rest | Chosen |

Version 1 happened to begin with all that cannot be recomputed, and `Fault` had no padding, so writing
it member by member gave the same bytes. The catch was the scenario's checksum, which covers the
*writer's* text: a release that adds a key would see another scenario. So for another build's record,
both the given scenario and the saved one are parsed and formatted by the current build, and compared.
