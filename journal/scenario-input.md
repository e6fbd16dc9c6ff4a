# Reading scenarios and list files

## Problem

A scenario arrives as a file, as `--set` overrides, and as `spray inject` arguments; traffic arrives as
CSV from spreadsheets and scripts, and as htsim matrices. Every error has to name the file, line and
value, the resolved scenario has to run again to the same digest, and no variant may be misread.

## Choices

**Scalars stay text until their key is known.** One option was to edit toml++'s tree for each
override. That needs a guess at each value's type (`hosts=0-63`, `size=4096`, `payload=bytes`) and
puts toml++ into every parser file, at 3.5 s of compile time for the one file that has it now. The
document is instead converted to a small tree of text with locations, and overrides edit that.

**Quantities never pass through floating point.** `"333.333ns"` and `"53.125Gbps"` are scaled in
128-bit integers, and the writer picks the largest unit that divides the value, so the round trip is
exact. List start times are the exception: scripts write `0.30000000000000004`, so they round to a
picosecond.

**A key without effect is an error unless it holds its default.** Ignoring it would lose a setting
silently (`skew` on a ring). Refusing it outright would break a script that writes every default. The
cost is that `--set fault.0.kind=down` on a `drop` fault also needs `--set fault.0.probability=`.

**Triggers are counters.** htsim has three trigger classes. All reduce to "post when counter c reaches
k": k is 1 for a one-shot, the count for a barrier, and the connection's rank for a multi-shot. The
simulator has one mechanism, rows can be sorted into a canonical order, and one pass over the graph
finds connections that could never start.

**Fault processes resolve to plain faults.** Drawing them inside the engine would avoid the limit of
100,000 faults, but would give checkpoints, the ideal time and the report a second kind of fault. The
process starts one repair time before `at`: a run of a few seconds with repairs of a minute would
otherwise begin on a fabric that is healthier than it ever is. The exponential draw was first von
Neumann's comparison method, to avoid the C library's processor-dependent logarithm; it went when
the size distributions needed a portable logarithm anyway.

**CSV by libcsv.** Debian's other choice, fast-cpp-csv-parser, fixes the separator at compile time.
The header line chooses the separator. `1,500` and `1.500` can each be 1.5 or 1500: the reader takes
the thousands reading where a fraction would be invalid (`4,096` bytes), the decimal point in a
comma-separated file, and otherwise refuses.

**Two rules in place of detectors.** Hand-typed lists shift columns: an unquoted `65,536`, `64 MiB` between spaces, tabs that align, an index that the
header omits. Each report got a detector that looked for a row's second reading and asked whether the other rows supported it. After 856 added lines, pandas' `to_csv(sep=" ")` with an index and an
empty last cell was still read shifted, because it equals a valid file with a trailing space. No detector can separate equal files; the format had to lose one of them.

| Option | Lines of the list reader | Known misreads |
| --- | --- | --- |
| Three detectors | 1,261 | Five forms from pandas |
| The header's field count in each row; only the four columns between spaces (chosen) | 645 | A row with both an unquoted separator and an omitted cell, when no other row omits one |
| Commas only | Not built | The same, and numpy's and spreadsheets' ordinary files are refused |

The cost: rows that omit an ignored last cell, further columns between spaces and an unquoted `#N/A` label are now refused, each with its remedy.
Strict equality also refused rows with a trailing comma. They are accepted only after a used column: after an ignored one, `1,10,65,536,0,` would hide its shift.
`spray check` prints the first rows, which shows any remaining shift or wrong unit.

**One split number does show.** `1,9,131,072,0` under five columns has the header's field count, and was read as 131 bytes. No program prints `072` unless it pads
the column, so such a group after one to three digits is refused. Refusing every one would break `100,009` (padded NIC ids) and an `id` column of `001`. Ids are
therefore exempt, and so is a column in which any row has a padded number that cannot be a group. `65,536` beside an omitted cell still equals a valid row.

## Measurements

- 111 machine-made variants of a 4-column and a 6-column list: the two rules accept the same 81 as the detectors, and misread none.
- 44 machine-made variants of a list file and 28 of a scenario: none misread. The refusals are damaged
  cells, ambiguous numbers, full-width characters and Markdown fences, each with its line and value.
  No-break spaces as thousands separators were refused at first, and are now read.
- Mutating valid files found one crash: toml++ 3.3 asserts on `a = [}` in builds without `NDEBUG`.
  Its assertions are now off, and it reports the syntax error.
- A fault process over 1,000 steps of 128 NICs, on 2 threads: 174 faults in 3.6 s, 34,176 in 23 s.
- uet-htsim's 110 sample matrices: 109 load. `a2a.cm` declares 3,600 connections and has 240; htsim's
  loader has the same check.
- A million rows (21 MB) load, sort and enter the traffic plan in 0.5 to 0.9 s on a busy machine. The
  profile is flat: sorting 14%, libcsv 13%, numbers 10%. A shortcut for plain integers took CPU time
  from 0.60 to 0.55 s, within the noise. Simulating those rows takes 16 CPU-seconds, so it stays there.
