# A step began with the demand of the previous step's last packets

- **Found by** an independent test.
- **How it showed.** On oversubscribed leaves in distant pods, a host's pause of 20 us made up to eight later steps 2.7 times as long.
- **Cause.** A NIC's first report preceded the restart of its controller, and had a rate of 0.0014. The arbiter gave its part to the others, the uplinks overflowed, and the step ended with retransmissions again.
- **Fix.** A NIC whose next transmission restarts the controller reports the line rate.
- **Result.** Only the step with the pause is slow. 30 new healthy jobs of four steps on oversubscribed leaves take 0.92 of their time, at worst 1.03.
- **Test.** `StaleDemandTest`.
