# The time after a weight-gradient collective was dropped

- **Found by** an independent test.
- **How it showed.** An iteration took 6.7 us for 5 ms.
- **Cause.** Only blocking collectives added a row's last field.
- **Fix.** A compute node follows the collective, and blocks nothing.
- **Cost.** One more node for each such collective.
- **Test.** `ConverterTest.KeepsTheOrderTheComputeTimesAndTheOverlap`.
