# An outage shorter than the timeout failed writes on slow links

An independent test of the transport's fixes reported that outages of 0.8 to 0.9 timeouts failed writes at 1 Gbit/s, also in 0.2.0. In 200 random jobs with one outage or pause
of 0.5 to 0.99 timeouts (1 to 100 Gbit/s, buffers of 128 KiB to 64 MiB, timeouts of 2 to 100 ms), 42 had a failed write.

## Cause

The timeout ran from the peer's last answer. While a connection's data is queued, the peer has nothing to answer, so that answer could precede the outage by half a timeout or more.
The last probe also had no time for its reply, and a round trip at 1 Gbit/s is 7% of a timeout of 2 ms.

## Fix

On a fabric the timeout runs from the first unanswered probe, and the last probes get four round trips. A stripe whose two queries stay unanswered starts the probes after a 32nd of the timeout.
One of the 200 jobs still has failed writes: its outage ends 20 us before the timeout.

The time of the first probe has its own table. `last_answer_time`, which the earlier code moved forward, is also the evidence that the peer has answered since a stripe was sent.

## Cost

A dead peer is reported later on such fabrics. In 56 of those jobs with a lasting outage, the last error came at a median of 1.19 timeouts after its start instead of 1.00, and at most 3.5 instead of 2.7.
The first error came after at least 1.00 timeouts instead of 0.66.
If the first probe follows the last answer within 12 propagation round trips (96 us on the default fabric), the timeout still runs from that answer. An outage within about that much of the timeout can thus go either way.
I first omitted only delays below 1/1024 of the timeout. An outage of exactly a timeout of 1 ms then gave no error on the default fabric, and two tests failed.

## Test

`RegressionTest.OutageShorterThanTheTimeoutCausesNoErrorOnSlowLinks`.
