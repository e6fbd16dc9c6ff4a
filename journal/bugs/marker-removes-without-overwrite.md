# A marked `.cluster` lost a user's files without `--overwrite`

- **Found by** an independent test of the operator's tools.
- **How it showed.** Beside `.spray-cluster`, a plain run removed the user's `status.txt`, and `topology.leaf-map.txt` behind a link named `state`.
- **Cause.** The fix in bug-user-file-in-cluster-directory.md wrongly took a marked directory without `record` for unused. Separately, every name that contained `.leaf` counted as an image.
- **Fix.** Without `--overwrite`, a marked directory is refused if it has `state` or any name of a coordinator's. Images and spooled results must have hexadecimal ids and the exact extension.
- **Not changed.** `--overwrite` still follows a link named `state`, and removes images there whichever run wrote them.
- **Tests.** `test_a_marked_cluster_directory_needs_overwrite_for_any_removal` and `test_overwrite_keeps_state_files_whose_names_resemble_images` in tests/system/cli/user_files_test.py.
