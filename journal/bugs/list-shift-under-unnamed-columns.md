# A list with two trailing commas read `65,536` as 65 bytes

- **Found by** an independent test of the operator's tools.
- **How it showed.** Under `src,dst,bytes,start_ns,,` the row `1,9,65,536,0` ran as 65 bytes at 536 ns. So did such rows under `,,note` and `,note,`.
- **Cause.** Only the last column could count as unnamed, and a row that lacked the header's trailing comma never counted as short.
- **Fix.** The header records for each column whether it is unnamed. A row with a second reading that lacks the trailing comma is refused if any row has the header's full length.
- **Rejected.** Refusing every such short row would refuse files in which only the header ends in a comma, which an existing test reads.
- **Tests.** `WriteListTest.RefusesASecondReadingThatTheFileSupports`, and `ReadsCompleteRowsAsWritten` for the files that must still load.
