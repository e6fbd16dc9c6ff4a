# Resuming a copy rewrote the original's rows behind a symbolic link

- **Found by** an independent test of the output files: `outputs-resumed-copy-rewrites-linked-rows`.
- **How it showed.** writes.csv of an interrupted run is a link to another disk, and the directory is copied. The original finishes. The copy's resume then cut the shared file back to its checkpoint, and appended its own rows.
- **Cause.** The record's checksum covers only a prefix of the file, which both directories have in common.
- **Fix.** Only the directory that wrote the record, by [its saved location](copy-removes-originals-checkpoint.md), continues behind a link. Any other first replaces the link by a copy of the rows.
  That includes a directory whose original cannot be found: a wrong guess would lose rows here, not only a checkpoint.
- **Cost.** A restored directory, or one that was moved to another disk, needs the space for its linked rows.
- **Tests.** `LinkedRowsTest.test_a_copy_leaves_the_rows_of_the_original` and `test_a_copy_leaves_the_rows_of_an_original_that_it_cannot_find`.

An independent test of this fix (`v2-cluster-linked-rows-copy-fills-disk`) found that a copy that did not fit left its partial file and a full disk. That file is now removed, and the message names the two remedies.
Test: `FailedRowCopyTest`. The summary of the interrupted run is already removed by then; the next resume writes it again.
