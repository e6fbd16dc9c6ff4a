# Earlier outages of its links hide a dead spine (open)

Found by an independent test of the suspects' rule for dead links.

## Symptom

A spine that dies after brief outages of three of its four links has no row, in 3 of 3 seeds. 0.4.0 confirmed it.

## Cause

The rule that keeps dead links from confirming healthy planes discounts a switch's events on any link that had an outage, at any time of the run.

## Fix

None yet. The rule stays, because without it 5% of dead links confirm all eight healthy planes. It needs each outage's interval, but the spine's own events extend those of its links.

## Test

`KnownIssueConfirmedSuspectsTest.test_dead_spine_is_listed_after_outages_of_its_links`.
