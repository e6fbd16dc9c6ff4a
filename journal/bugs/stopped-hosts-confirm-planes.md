# Hosts that stopped together confirmed healthy planes

- **Found by** an independent test.
- **Symptom.** With four of six hosts paused, suspects.csv confirmed all eight planes as down.
- **Cause.** Nearly every packet was lost, so one outage of all planes fitted about as well as one of each host, at a lower cost. The model ignored the evidence that separates them: a stopped host sends nothing, and one behind a dead switch sends probes.
- **Fix.** `StoppedHosts` finds the hosts that neither sent nor received in the logs while packets to them were lost. They replace the components that have only those losses, and no switch is their rival.
- **Options.** On 60 drawn runs in which half or more of the hosts pause or crash, and 50 with an outage in every plane:

  | Option | Healthy confirmed rows | Stopped hosts confirmed | Healthy rows beside outages |
  | --- | ---: | ---: | ---: |
  | Before | 190 | 27% | 0 |
  | The search also tries hosts without switches. In the first case they had the higher score, but in most they lose by the misfit at the edges | 95 | 37% | Not run |
  | Hosts whose losses span two round trips of silence | 43 | 79% | 0 |
  | Also hosts that are silent throughout those, which have few losses if their senders stopped too | 12 | 89% | 3, each an incast's receiver |
  | The same, unless one host has nine tenths of the losses: chosen | 12 | 89% | 1 |

  The first version took idle hosts behind a dead leaf for stopped ones, which an existing test showed. A stop now needs losses in all the host's planes.

- **Rates on new seeds**, before; after. 100 runs with stopped hosts: 230 of 705; 31 of 1,059 confirmed rows are healthy, and 38%; 84% of the hosts are confirmed. 100 runs with an outage in every plane: 0; 0 of 512.
  `survey_suspects.py --first-seed 73000001 --seeds 450`: 0; 0 of 884, with the same faults confirmed and listed.
- **Still wrong.** Healthy rows remain in some of those runs. In the two that I examined, nearly all hosts stopped for a few round trips, or they had only sent, to an incast's receiver.
- **Test.** `SuspectsScaleTest.test_stopped_hosts_are_confirmed_and_no_plane`, which was an expected failure.
- **Cost.** One pass over the logs if two hosts have eight logged losses.
