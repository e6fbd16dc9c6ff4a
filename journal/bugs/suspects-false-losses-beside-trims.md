# A few false loss reports confirmed a healthy link

- **Found by** the main job at full size on typical hardware. The survey then showed it in steps with incasts, once without any fault.
- **Symptom.** suspects.csv confirmed the link of plane 4, leaf 425 and spine 6 as `lossy`, with 10 lost packets of 36,640. That link is slow in plane 3.
- **Cause.** Trimming makes senders report some packets as lost that no fault destroyed. The search took such reports for false in one plane alone only if that plane had an excess load.
  But a slow link's senders report a few in the next plane, on the same spine: 6 reports here, against 4,588 losses and 788 duplicates in plane 3. Which rule of the transport does so was not traced. And steps that repeat a collision repeat it in one plane.
- **Fix.** Reports on routes that trim can be false in any plane while they are under 0.5% of one link's packets. The four healthy links of the survey and this one had 0.02 to 0.19%. A low load or a logged loss still lists such a link.
- **Wrong guesses.** The threshold ignores the number of links compared: no, the link pays for its choice, and its gain was still 62.
  Excusing every report on the routes of a fault in another plane was not built: 3% of the dead links of meridian-field.toml share their site with another.
  Comparing the losses with the site's duplicates in the other planes fixed the main job, but none of the survey's four links.
  The limit first applied to every component. That lost 5 confirmed core links of one run, since the cores of a spine are one site and dilute the losses of one.
- **Result.** The full-size evidence gives 26 of 26 and nothing else. The limit was chosen on 680 seeds of the [survey](../../docs/suspects.md#accuracy), where it removes 4 healthy rows. All 2,000 have 9 left. The survey ran before the route checks returned.
- **Cost.** A link that loses under 0.5%, only while its routes trim, is not listed by the reports alone.
- **Test.** `SlowAddedEventTest.OnlyManyLossesBesideTrimsListALink`.
