# Build time

## Problem

`make demo` has to build optimized code and run a step within a minute on 2 cores: 120 CPU-seconds at
the very most. The first `spray`, with only `run`, `check`, `init` and `sweep`, took 176.

## Options

CPU seconds to build that first program with GCC 12, one run each on a busy 32-core machine, so
differences under 15% are noise.

| Build | CPU s | Note |
| --- | --- | --- |
| 107 files, `-O3`, link-time optimization (LTO) | 176 | Link 38; most files 1 to 2 s, nearly all of it standard headers |
| Precompiled headers; scenario and report at `-O1` without LTO | 142 | The program's own files could not use the header (`-fPIE` against `-fPIC`), and templates are still instantiated in every file |
| **One file for each directory; the same `-O1`** | **95** | The transport fell from 17 to 2, the metrics from 14 to 5 |
| Both, at `-O2` without LTO | 113 | The 5 s to make the header are lost on 10 files |

Wrong guesses:

- `-O0` for code that runs once. It is no quicker than `-O1`, which drops unused inline functions
  early: the toml++ file took 4.6 s at `-O0` and 3.6 s at `-O1`, and the report's unity file 17 and 14.
  The linker may also pick an `-O0` copy of a template that the engine shares.
- `-O1` without LTO for the cluster code. Its compile time rose by nearly what the link saved (186
  against 179 in all), so it keeps full optimization.

fmt is compiled once, in `cmake/fmt_library.cpp`: Debian has no static archive, and header-only mode
compiles the library again in every file.

## The demo program

With workers, UDP, `perf` and `fuzz`, the whole `spray` took 71, 73 and 82 s on 2 idle cores, and it
was still growing. The link alone was 20 s on both cores. What remained was to give up LTO, which the
packet path needs, or to build less. `make demo` therefore builds `spray-demo`, 25 lines over the same
engine and report libraries, and `make build` reuses those objects. The cost is that `make demo` does
not leave `build/bin/spray`.

`make demo` now takes 55 and 56 s (two runs, about 104 CPU-seconds) on 2 cores of a machine that was
busy with other work, with the packages already installed. The margin is small: the report's JSON
code and the scenario parser are the next 25 CPU-seconds to look at.

## ThreadSanitizer on a slow processor

On a 2.1 GHz Xeon a step of the tests' small scenario takes 0.29 s under ThreadSanitizer, 35 times as long as in release, and the same in the commit before.
`CopiedCheckpointTest` resumes 1,000 such steps, which then exceed its deadline of 240 s. `-O2` and a build without the library's assertions changed the time by under 7%: it is in the runtime's check of each load.
The test is about files, and the other tests of `--resume` start the same threads, so the `tsan` preset omits it. It still runs in release and under AddressSanitizer.

The fuzzer's regressions, the closed forms and two random comparisons took 30 to 120 s each there. Samples of each ran on a single thread, so the preset omits them too.

`test_run_does_not_resume_a_served_directory` once took 604 s, until its watchdog killed `spray serve`. It sends SIGTERM as soon as the address is printed. With 24 such starts at once, ThreadSanitizer's build
ignored 13 of 40 signals, and in each gdb showed that the handler had not run; the sanitizer defers handlers. The release build stopped in all of 1,500 starts. The preset omits that test.
