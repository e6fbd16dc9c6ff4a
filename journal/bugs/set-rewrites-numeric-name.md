# A name that looked like a number or a date was rewritten

- **Found by** a follow-up test of the inputs: `follow-up/set-rewrites-numeric-name`.
- **Symptom.** `traffic.name=3.10` gave "3.1", and a date gave "<date or time>". Unquoted values in a file, in `after` and in `file` did the same.
- **Cause.** The document held the parsed value, formatted again.
- **Fix.** For the keys that take text, it holds the source text at the value's position.
- **Test.** `ParserTest.ANameStaysAsTyped`.
