# One peer's unmatched small messages took 17 MiB, not 4

- **Found by** a follow-up test of the provider: `follow-up/tiny-messages-exceed-buffer-limit`.
- **Cause.** A message counted 40 bytes beside its payload, and takes about 208 in the matcher.
- **Fix.** Both ends count 208.
- **What remains.** The announcements of sends beyond the limit are buffered without a bound, and so are [injects that the receiver never takes](injects-exceed-buffer-limit.md).
- **Test.** `ProviderProgressTest.SlowSmallMessagesCountWithTheirBookkeeping`.
