# Suspects: many steps and many faults

The surveys had only short runs with few faults. An independent test showed that an incast in each step hides faults, and that many dead links confirm planes or go unlisted.

## Congestion

| Option | Result |
| --- | --- |
| Decide in the sender's leaf when the loss is recorded | Not built: the receiver's leaf has the marks of an incast |
| Keep each link's epochs for the run | Not built: any bound on them joins the steps again |
| Keep them for one step, and store the result in each event | Chosen |
| A trim excuses a loss only if the headers can have overflowed | 2 healthy rows of 3,272 on the 120 large seeds, against 0 before. Senders report a few losses beside trims in runs without a drop |
| The same, but any trim excuses a component that spans the planes or has an excess load | Chosen: 0 healthy rows. It was designed on those two seeds |

## 6,550 dead links among 16,384 NICs

| Option | Listed | Confirmed |
| --- | ---: | ---: |
| Before | 216 | 0, and a healthy plane |
| No limit for a switch, 16 events for a link | 1,045 | 322 |
| A link costs less in a large model (the choice of a set has no order) | 109 | 20 |
| No limit for a switch, 32 events for a link | 6,500 | 6,470 |
| Both | 6,541 | 6,536 |
| A switch's limit grows with its outlying links: chosen | 6,504 | |

All but the first row discount the events of dead links for switches and planes. I expected the cheaper links to be the fix. But one route in ten is dead, so an event gains only log 10 against the fabric, and a link needs
about 20 events to pay for its intervals. The discount added 41 links, and was left out. Without any limit for switches, a dead one would bring all its reports into the search.

A likely further gain, not tried: reports carry the time of their detection, up to 100 us after the departure, and that misfit keeps a hypothesis on the whole fabric in the model.

## Rates

Before; after, with the same transport. The first two sets were not used for any choice. The large two-tier set ran without the rule for ports' signals.

| Seeds | Confirmed rows | Healthy | Lasting faults listed | Brief faults listed | Wrong candidate groups |
| --- | ---: | ---: | ---: | ---: | ---: |
| 600 from 52000001 | 1,166; 1,165 | 0; 0 | 98.3%; 98.3% | 99.5%; 99.5% | 12; 18 |
| 120 with pods from 1000000060001 | 190; 190 | 0; 0 | 96.7%; 95.4% | 97.9%; 97.9% | 4; 4 |
| 120 large from 100000001000 | 3,271; 3,263 | 0; 0 | 99.7%; 99.6% | 71%; 71% | 22; 35 |
| 60 large with pods from 1100000001000 | 982; 982 | 1; 1 | 98.8%; 98.7% | 41%; 53% | 4; 9 |

So the surveys show a small cost and little gain. Their large families are still too small for these bugs: their logs are dense enough to name most faults without the reports, and none confirmed a plane before.
The gains are in the cases of the bugs' own files, and in the smaller ones of `SuspectsScaleTest`: 11 of 16 gray links confirmed instead of 1. The full-size jobs were not run again.
