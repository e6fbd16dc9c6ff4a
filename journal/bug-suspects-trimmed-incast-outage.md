# Open: a brief outage of a trimmed incast's receiver is missed

Script: `v3-trimmed-incast-outage-missed`. Found by an independent test of the fix for incasts without trimming, which caused it. 0.2.0 misses it too.

An outage of 50 us is named on 0 of 8 seeds, and was on all 8 before that fix. From the code: `has_own_overflow` counts `queued_counts` as deliveries in any trimmed incast. Lead, not tried: do so only without trimming.

Expected failure: `KnownIssueSuspectsTest.test_brief_outage_of_a_trimmed_incasts_receiver_is_named`.
