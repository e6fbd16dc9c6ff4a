# The temporary files of 0.2.0 survived `--overwrite`

- **Found by** a review.
- **How it showed.** A killed 0.2.0 leaves a file such as `summary.json.partial`, which stayed beside the new results.
- **Cause.** The suffix became `.spray-partial`, since [`.partial` could be the user's](user-files-removed.md).
- **Fix.** In a run or sweep without a manifest, `NAME.partial` is removed if it has the signature of `NAME`.
- **Limit.** A list file has no signature, so its temporary file stays.
- **Test.** `test_overwrite_removes_the_temporary_files_of_the_release` in `cli/compatibility_test.py`.
