# One record of checksums for an output directory

## Problem

0.3.0 inferred which files it could delete: from content signatures, a list of names, a TOML comment, inode numbers, ctimes, and
parsers for sweep.csv and report.html. That took 3,807 lines, and each new case added a rule. Eight known issues were there. One deleted
results: a `chmod` advanced the ctime by which a resume recognised a restored sweep. `--resume` also accepted another run's rows if they were long enough.

The rules could not converge, because every wrong guess had to be either a deletion or a refusal. The fix is a third action that is
always safe. A file is deleted only if its size and checksum are in the record; any other goes to `replaced-N/`.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| When to record a file | After writing it: a kill leaves a file that is not recognised. Before: the old version is then not recognised | Before, with both versions until the next save |
| Growing CSV files | A save for each append costs two fsyncs a step. A prefix that is only the header matches every run's file, which is the old signature again | A prefix that has rows: saved after the first step and at each checkpoint. A header alone must match exactly |
| Checking a finished run | Size and mtime, as git does, or the checksum | The checksum: 0.2 s for 327 MB. An mtime would be one more inference, and misses a zeroed block |
| What an inferred record may delete | Files that summary.json proves, or nothing | Nothing. `--overwrite` of an earlier release's directory then costs its disk space once, and the reader cannot lose data whatever it gets wrong |
| A record beside other visible files | Refuse, or let the visible files decide | The visible files: `rm DIR/*` and `cp backup/* DIR` leave hidden files that users do not know of |
| `--overwrite` where no run has been | Move the user's files, or refuse | Refuse, as 0.3.0 did. With `--output .` the files are certainly the user's, and may be the input |
| A killed sweep `--overwrite` | Let its resume delete the remaining runs, or move them | Move. Nothing on disk tells a remaining run from a restored one, which is what the ctimes tried |
| Rows of removed runs in sweep.csv | Parse the table, or list the tabulated runs in the record | The list. The table is kept if one of them is gone |
| A copy of a directory | A new run id, by inode number, or the same id | The same. A copy whose original was moved cannot be told from a backup whose original is lost, so one of the two must be wrong. Now the second of two copies recomputes from time 0; before, a restored run leaked its images for ever |

The sweep's store takes a number of runs, a function that loads each scenario, and table names. It knows nothing of seeds or swept keys, so other collections of runs can use it.

## Released behaviour that changed

- A file in the way is moved, where 0.3.0 refused the command. An edited or converted result is moved, where 0.3.0 deleted it.
- A finished run whose CSV file was converted to CRLF or semicolons is refused. Accepting it needs a parser that knows every conversion.
- `--resume` with an edited `DIR/scenario.toml` of an unfinished run computes the edited scenario, and keeps the old rows. 0.3.0 refused it.
- The `*.partial` files of 0.1.0 and 0.2.0 are left in place.
- For finished runs of 0.1.0 and 0.2.0, 334 lines rebuilt the traffic plan and read report.html to detect a truncated throughput.csv, and still missed 57 of
  2,586 truncations. Two bounds from summary.json missed any truncation of a watched NIC's rows, or of the partial placements of failed writes, so the bounds from writes.csv
  [came back](coverage-of-replaced-tests.md#the-store-the-verdicts-the-lists-and-the-served-clock).
  A resume changes none of these files either way, and now says that they are not verified.

## Measured

A preloaded library counted the calls that change a file or a directory, in all threads of the command, and killed it at each in turn. The 13 cases were
runs, control runs and sweeps; new, overwritten and resumed; with and without workers; over edited files, injected faults and directories of 0.3.0. After each kill the
command was resumed, and compared with an undisturbed one. A second pass failed each call with EIO instead.

| | Kill | EIO |
| --- | --: | --: |
| Points | 1,273 | 1,275 |
| A protected file lost, or a result that differs | 0 | 0 |
| `--resume` refused without a change, since `--overwrite` had not yet saved its record | 76 | 61 |

A run that is killed between its first rows and their record, 8 of 39 points of a tiny run, leaves those rows in `replaced-1/`.
`killed_command_test.py` repeats five of the cases with strace.

Random sequences of 16 operations mixed commands of this build and of 0.3.0, kills, edits, removals, backups and restores. They checked that no edited file and no
finished result disappears without `--overwrite`, that a refusal changes nothing, and that status 0 means the right rows. Of 2,000 sequences the parent commit
failed 283, also because it deleted edited results by design. This one failed 1: an edit had made summary.json unreadable, so the resume recomputed rows that matched the record.
Bytes that a user appends to the CSV file of a killed run are lost, as 2 of 400 earlier sequences showed; the 2,000 exclude that case. Nothing tells them from the run's own last rows.

The commit and its parent, alternately, on two threads of a loaded machine; median and range of the wall time:

| Case | Before | After |
| --- | --- | --- |
| 327 MB of rows, 5 runs | 6.4 s (5.6 to 7.3) | 6.9 s (6.1 to 7.3) |
| Its `--overwrite` | 6.8 s (5.7 to 7.5) | 6.6 s (6.0 to 7.2) |
| Its finished `--resume` | 0.01 s | 0.20 s |
| A sweep of 500 runs of 16 writes, 5 runs | 2.7 s (2.4 to 3.3) | 3.4 s (2.9 to 4.3) |
| Its finished `--resume` | 0.23 s | 0.23 s |

The rows were hashed as they were written before too. A run saves its record four times, so it makes 18 fsyncs instead of 14, and takes about 3 ms longer.

The code has about 2,360 lines with its two callers, and 180 more for the CSV files, against an estimate of 1,500. The estimate left out that the sweep, symbolic links, full disks and the coordinator's
files each need their order of operations whatever identifies a file.

## Wrong guesses

- A replaced scenario.toml was first renamed, then copied. After a rename and a kill, `spray run DIR/scenario.toml --resume` had no input. The copy lost the
  file's permissions. A hard link has neither fault.
- A CSV file that did not match the record first discarded the checkpoint too. A job of one long step has no recorded rows until that step's output ends, so a
  kill during the output cost the whole simulation. The checkpoint has checksums of its own, and now decides alone.
- A record that gained the new scenario.toml's checksum also matched an earlier release's identical file, so `replaced-1/` had results without their scenario.
- The first reader of old sweeps searched for `run-N` up to 1,000 beyond the last one, and would have taken a user's `run-20` for the sweep's. It stops at the first gap.

## Two losses that remained

- **Appended bytes.** No rule tells them from a killed run's last rows, but the recomputed rows do. A resume now holds what it cuts off in a hidden file, and compares it at the end.
  Moving it to `replaced-N/` at once would have left a directory after almost every kill. A run without workers is renamed whole, so only a checkpointed one pays for a copy.
- **A sweep's `--overwrite`** writes its tables once before it deletes a run. An `ENOSPC` is excused only if `statvfs` confirms it and the runs free enough; a quota refuses the command, since its room is unknown.

No simple rule finds the 14 truncations of 0.1.0 and 0.2.0 without writes.csv: the summary has no total of a watched NIC or of failed writes' bytes. The message said "its results are unchanged" before its
warning, which read as a confirmation. It now says that the files may lack rows.
