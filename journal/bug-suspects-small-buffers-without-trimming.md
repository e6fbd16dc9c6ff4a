# Open: bursts into small buffers without trimming name healthy links

- **Found by** a survey of healthy runs, as 1 of 800 with small buffers.
- **Symptom.** An NSCC permutation with 16 KiB buffers, typical hardware and no trimming names about ten links or spines, on six of six seeds.
- **Cause.** A link loses up to 17 packets within a few microseconds, and its buffer of four packets marks next to none. [The delivery log](suspects-delivery-log.md) therefore explains only some of the losses, and senders avoid the link as if it were faulty.
- **Tried.** A lower least share of marks for small buffers, and a least duration of a logged outage. Neither removed it.
- **Lead.** The log has the load that was offered to each link, which would show an overflow without any mark.
- **Expected failure.** `KnownIssueSuspectsTest.test_bursts_into_small_buffers_without_trimming_name_nothing`. The other test of that class has a slow link that still carries its load, and causes no event.
