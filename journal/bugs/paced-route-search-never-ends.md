# A simulation looped forever beside dead uplinks and core links

Found by the voting campaign, seed 9219.

## Symptom

With pods, oversubscribed leaves, and retired fabric and core links, one thread stayed in `select_paced_route`. Its worker restarted itself, and hung again at the same time. Of 45 small jobs with 6 to 18 dead links, 24 hung; 0.4.0 took over 4 s for one of them.

## Cause

The search repeats while a route has skipped planes and no packet, on the assumption that the uplink balancer skipped them, which it does at most four times. But the path policy skips retired planes too, and a retired core can idle the others. With two spines, each repetition advanced by two and met the same route.

## Fix

The search repeats only if the balancer has emptied the route. Otherwise the slot idles, as it does without oversubscription. None of the 45 jobs hangs.

## Test

`OversubscribedPodTest.test_a_run_ends_beside_dead_uplinks_and_core_links`.
