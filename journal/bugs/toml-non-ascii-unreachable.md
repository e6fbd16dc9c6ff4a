# An unquoted non-ASCII character was undefined behavior

- **Found by** UBSan in CI, in a new test that sweeps `fabric.link_delay=1µs,2µs`.
- **How it showed.** "Execution reached an unreachable program point". The release build happened to read the value correctly.
- **Cause.** toml++ 3.3's `is_non_ascii_horizontal_whitespace` has no case for U+00A1 to U+0499 and two other ranges, and ends in `__builtin_unreachable`.
- **Fix.** `TOML_UNREACHABLE` is `return false` within that header, whose functions are all predicates.
- **Test.** `NonAsciiValueTest`, which fails without the fix under UBSan.
