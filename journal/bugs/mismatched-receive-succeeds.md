# A receive took a message of another type or size

- **Found by** an independent test.
- **How it showed.** A `recv` of 4 float64 took 4 float32, and returned `[0.0078, 0.0078, 0, 0]`.
- **Cause.** Only the messages of collectives were checked.
- **Fix.** A send carries its type beside its rank, and every receive compares the type and the size. A program that received a short message into a longer tensor must now pass a slice.
- **Test.** `GroupTest.ReceiveRefusesAShorterMessageOrAnotherSignature`, and `MismatchTest` in check_matching.py.
