# Fixed: a brief outage of a trimmed incast's receiver is missed

Script: `v3-trimmed-incast-outage-missed`. Found by an independent test of the fix for incasts without trimming, which caused it. 0.2.0 misses it too.

An outage of 50 us is named on 0 of 8 seeds, and was on all 8 before that fix. From the code: `has_own_overflow` counts `queued_counts` as deliveries in any trimmed incast.

With trimming, queued packets now count only if the gap in the arrivals is at most four round trips and the drain time of the control queue. The outage is named on 8 of 8 seeds, and misses in 150 faulty incasts fell from 50 to 45.

Three attempts failed. Counting them only without trimming named a healthy receiver, whose arrivals paused for about 15 us. A limit of two round trips added a suspect to 1 of 60 healthy incasts.
Counting only the packets sent before the gap missed the outage again, since queued packets outlast it.

Test: `test_brief_outage_of_a_trimmed_incasts_receiver_is_named`.
