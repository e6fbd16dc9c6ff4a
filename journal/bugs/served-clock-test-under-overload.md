# A served clock advanced too slowly on an overloaded machine

Found by the full test suite. Open, and not traced.

`ClockTest.AdvancesForWaitingClientBesideWriter` failed once, under ThreadSanitizer at a load of about 100 on 32 cores: after 2,000 writes the clock had advanced by about 65 ms of the expected 200. It passed in the 21 other recorded runs, 8 of them under ThreadSanitizer.
No write failed. In the same run, eight cluster tests exceeded their deadlines of 200 and 240 s; one of them takes the same CPU time as before the latest changes.
The test is unchanged. It has no expected failure, since it does not repeat.
