# Short incasts took 3 to 4.7 times the fair share

Scripts: `transport/incast-tail-loss`, `transport/short-incast-dead-link`, `transport/known-B5-long-link-incast`. Found by an independent test of the transport; the last was in the project's own results.

| Case | p99 over the fair share | Cause | Fix | Now |
| --- | ---: | --- | --- | ---: |
| 9,000 bytes, no trimming, entropy labels | 4.08 | A dropped member waited for twice the largest skew, which came to the whole loss timeout | An idle NIC allows for one full queue, unless it has measured more | 2.95 |
| 64 bytes beside a dead link | 4.01 | A lone packet was repeated only when the reply to its query was due | An idle NIC repeats up to two packets at that same age | 2.80 |
| 32 KiB, 5 us links, no trimming | 3.93 | Only a trim gave a sender a random phase. After silent drops all 512 repeated together every 98 us, and the link was idle for three quarters of that | A drop that a timer finds draws a phase too | 1.60 |
| 8 writes of 5 bytes, from a survey | 4.32 | The random phase assumed full packets: 75 us for one of 69 bytes | It uses the packets' size | under 3 |

The record had blamed the third on the first burst, which has no grant. That burst costs one round; the trace showed seven.

Repeating any stripe with a placed member early failed `OneEarlyMemberDoesNotMakeItsSiblingsLost`, hence the limit of two packets. The cost is a spurious repeat if an idle NIC's
last packet meets more than one full queue, or more latency than the NIC has measured.

## Tests

`ShortWriteIncastTest`, one for each row.

## A repeat on the same plane

`DetourTest.UsesTheUplinksThatDeadFarLinksRelieve` allows 430 us, and 24 seeds have a mean of 422 us before and after these changes, so about one seed in ten fails it. When its own seed did, at 441 us,
the trace showed an idle NIC that repeated a stripe with the lost member on the same plane: only the first lost member's plane was avoided. Now all of theirs are, if enough are left.
That shortened four of the 24 seeds by up to 15 us, and lengthened two by up to 3.
