# Hosts that stopped briefly confirmed healthy components

- **Found by** an independent test, and the survey.
- **Symptom.** Planes, leaves or an incast's receiver were confirmed if many hosts stopped for a few round trips, or had only been sending.
- **Cause.** A stop was recognized only by losses that span two round trips between pods.
- **Fix.** A host whose departures and arrivals end together takes the losses of packets to it. [The options](../suspects-common-failures.md#hosts-that-stop-briefly).
- **Test.** `SuspectsScaleTest.test_stopped_senders_do_not_confirm_their_receiver`, `test_brief_stop_of_nearly_all_hosts_confirms_no_plane` and `test_hosts_that_stop_for_one_round_trip_between_pods_confirm_no_switch`.
- **Cost.** With complete logs, 4 bytes for each logged stripe and plane during the join, and a sort of each affected host's packets.
