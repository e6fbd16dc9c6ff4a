# Spurious losses and one plane's queue name healthy components (open)

Surveys of the results found these. The first four have a test in `KnownIssueSuspectsTest`.

| Run | Wrong suspect | Its evidence | 0.2.0 |
| --- | --- | --- | --- |
| A healthy trimmed incast on two planes | A spine, `down` | 128 declared losses, none in the log; 89% of its nominal traffic | Names nothing |
| A healthy all-to-all with 0 to 2 us of NIC latency | A NIC link, `delayed` | 15 declared losses, none in the log, no late packet; 83% | Names nothing |
| A healthy run without trimming | A NIC link, `delayed` | 38 losses and 91 late packets, with marks, at one receiver | Names three links |
| A plane delayed by 20 us | Two pairs of its leaves | 87 and 81 declared losses, none in the log | Names the plane and its leaves |
| The full-size main job on typical hardware | A slow fabric link's counterpart in another plane, `delayed` | 44 losses and 46 late packets, against 1,549 and 6,692 | Not run |

- **Cause.** Senders avoid a route whose packets they wrongly declare lost, and an avoided component with spurious losses is how many real delays show.
  In the main job, ACKs on the slow link may be to blame; that is a guess. 888 runs of 16 to 64 hosts with four slow links and a dead leaf named no such counterpart.
- **Tried.** Three rules were evaluated on 5,642 suspects of 6,000 runs. Each removes more real faults than healthy components.

| Remove a suspect with only spurious or congestion losses if | Healthy | Faulty |
| --- | ---: | ---: |
| it has no logged loss and no late packet | 1 | 9 |
| its outage is toward one receiver, with trimmed packets | 1 | 4 |
| it has trimmed packets and few duplicates | 2 | 16 |
