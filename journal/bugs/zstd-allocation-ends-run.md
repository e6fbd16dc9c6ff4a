# One worker's failed zstd allocation ended the whole run

- **Found by** an independent test of the cluster: three workers, one under `prlimit --data` of about 44 MiB.
- **How it showed.** The coordinator ended with status 3 and "internal error: invariant `ZSTD_isError(unflushed_size) == 0` failed", although the other two workers had the memory.
- **Cause.** zstd returns a failed allocation as an error code, which became a `RunError`. A worker reports those as failures of the run; `std::bad_alloc` ends only itself.
- **Fix.** Compression, decompression and the creation of a context throw `std::bad_alloc`. The decompressor had called the data invalid.
- **Tests.** `SlowCompressionDeathTest`.
