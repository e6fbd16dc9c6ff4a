# A coordinator refused its own workers for a binary secret

Found by an independent test of the cluster (`cluster/binary-token-local-workers`): "the peer has a different secret" if the token file had a zero byte.

**Cause.** Local workers get the secret in an environment variable, which ends at a zero byte. One above 128 KiB made their `execve` fail.

**Fix.** `load_secret` replaces such a secret by the digits of its hash, in every process. Passing `--token-file` on was rejected: the file may
be a pipe, or be gone when a worker restarts.

**Tests.** `cluster_address_test.TokenFileTest`.
