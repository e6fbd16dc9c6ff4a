# `last_loss_ns` could lie after the outage's end

A lead from an independent survey of the results, with no script.

A switch that goes down loses what its queues hold. The fabric discards those packets when it would have sent them, after the transmission in progress, and
the recorder took that time. After a brief outage it lies behind the fault's end. The recorder now limits a loss's time to the fault's end. A trace still shows the
time of the discard.

Test: `cli/outputs_test.py`, `test_queued_packets_are_lost_during_the_outage_of_their_switch`.
