# `spray trace` showed a lost header as lost data

- **Found by** a developer who checked an unconfirmed lead.
- **How it showed.** With a paused receiver behind a full buffer, summary.json had 48 packets lost to faults and 1,201 trimmed. The trace had 256 with the fate `lost` and 993 with `trimmed`.
- **Cause.** A packet's fate was the worst outcome of its hops, and each mark said `data`, although only the header is left after a trim. Losses and drops at ports had the same mistake.
- **Fix.** A trimmed packet's fate stays `trimmed`, and its later marks say `header`.
- **Test.** `test_a_lost_header_is_not_lost_data` in `cli/trace_test.py`.
