# A link's symptom is often wrong (open)

- **Found by** the project's own survey: 11 to 25% of the faults that it finds have another symptom.
- **Cause.** Of 346 wrong symptoms in 1,200 runs, 178 were flaps. Senders avoid a link after its first outage, so they see one outage (`down`), or a few losses (`lossy`). A dead link that loses a few packets in a short step
  reads as `lossy` too: an outage needs six times the usual number of packets without an answer. Most of the rest confuse `slow` with `delayed`.
- **Tried.** Only the symptoms of [NICs, hosts and corrupting components](suspects-receiver-down.md) were fixed. The sampled stripes cannot decide for a link, since a lossy link that senders avoid is as silent as a dead one.
  The probes of retired routes could, but they are not part of the evidence, and adding them was not tried.
- **Test.** `KnownIssueSuspectsTest.test_dead_link_with_few_losses_is_down`.
