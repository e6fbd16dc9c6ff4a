# A receiver's close failed a delivered write

- **Found by** independent tests of UDP and of the clients: `udp/close-after-lost-ack`, `clients/close-loses-last-ack`. The work on 0.3.0 made both pass by querying sooner, and a later test of the clients
  showed the same bug with one plane that is dead on the way back: 1 write in 6 ended as `timeout`.
- **Cause.** A closing endpoint only answered, for 60 ms after the last data. Any sender whose useful query came later got no answer.
- **Fix.** It sends its cumulative sequence unasked, on every plane and at least four times, before and after that wait, to each peer that has sent a request within the timeout. So nothing depends on the sender's timers.
- **Cost.** 16 datagrams for each recent peer at a close. An independent test of the fix measured 1.1 s with 8,000 peers, so the repeats now stop within the documented 500 ms, after a first copy to each.
- **Test.** `CloseTest.RepeatsTheAcknowledgementOnEveryPlane`.
