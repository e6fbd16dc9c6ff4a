# The report and the packet trace

## Chart library

| Option | Verdict |
| --- | --- |
| Debian's Chart.js 3.9 | A major version behind, with no matrix chart, and the page would differ with the build machine |
| uPlot | The smallest, but bars and maps would be hand-written |
| ECharts, Plotly | A megabyte or more in every report |
| Chart.js 4 and its matrix plug-in, vendored | Chosen: 236 kB, MIT, and the build needs no npm |

The data is reduced before it is embedded. A report of step.toml is about 0.3 MB and loads in 0.3 to
0.4 s in headless Chromium; one of the 131,072-NIC fabric with 26 faults is 0.44 MB and loads in 1.1 s.

## What the first version got wrong

- **A list of the links that lost most.** In step.toml a dead plane and a dead spine made 2,082 lossy
  links, and the two gray links, with 9 and 6 losses, were not in the table. Links are now grouped by
  the plane, host, NIC or switch that most of them share.
- **Grouping alone.** Senders retire both links of a suspect route, so one flapping link appeared as
  its whole spine. A link far above the rest of its group now keeps its own row.
- **Grouping over the whole run.** In 300 steps with random link failures, most links of a spine had
  failed at some time, and the report blamed the spine. A group's links must now begin within 10 ms.
- **Only the writes that ended last.** In a 64-round ring those are ten ordinary writes of the last
  round. The writes that took longest from their post are a second list.
- **A cause needs a bound of 80% of the write's time.** In moe.toml two writes to the hot receiver
  were "congestion" at 78% and the next ones "busy leaf" at 80%. The threshold is 60%, and the
  evidence gives the bound, so the reader sees what it leaves unexplained.

## Trace format

Perfetto's protobuf format is smaller, but needs its SDK. The JSON Trace Event Format needs nothing
and other viewers read it. Asynchronous slices would leave the layout of overlapping packets to the
viewer, so the trace assigns each packet a free lane in its plane and uses complete slices. Both ends
of a slice are rounded to nanoseconds, so that a hop never sticks out of its packet.

The tests check the JSON and that slices nest. No trace has been loaded into Perfetto's own trace
processor, which neither Debian 12 nor conda-forge packages. Its makers' launcher downloads a prebuilt
processor, which the build machines cannot.
