# Reading a record took quadratic time

- **Found by** an independent test.
- **How it showed.** 9 s for a damaged `.spray-run` of 300 kB.
- **Cause.** With a callback, the JSON parser scans the array after each object.
- **Fix.** The depth is checked after the parse: 0.04 s.
- **Test.** `RecordTest.AnArrayOfAMillionObjectsIsParsed`.
