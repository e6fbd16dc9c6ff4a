// The charts of the watched ports.

function drawPortSeries(container, title, key, formatValue, maximum, stepSize) {
  const {start_ns: start, bin_ns: width, ports} = data.links;
  container.append(createElement("h3", title));
  addChart(container, title, 220, {
    type: "line",
    data: {
      datasets: ports.map((port, portIndex) => ({
        label: port.name,
        data: [...port[key], 0].map((y, index) => ({x: Math.max(0, start + index * width) / 1e3, y})),
        stepped: true,
        borderColor: SERIES_COLORS[portIndex],
        backgroundColor: SERIES_COLORS[portIndex],
      })),
    },
    options: {
      elements: {point: {radius: 0}, line: {borderWidth: 1.2}},
      interaction: {mode: "index", intersect: false},
      scales: {
        x: makeAxis("µs from the step's start", {min: 0, bounds: "data", ticks: {includeBounds: false}}),
        y: {min: 0, max: maximum, ticks: {callback: formatValue, stepSize, includeBounds: false}},
      },
      plugins: {
        legend: {position: "bottom"},
        tooltip: {
          callbacks: {
            title: ([{raw}]) => formatTime(raw.x * 1e3),
            label: ({dataset, raw}) => `${dataset.label}: ${formatValue(raw.y)}`,
          },
        },
      },
    },
  });
}

function showLinks() {
  const container = document.getElementById("links");
  if (data.links === null) {
    container.append(createNote("Set output.watch_links for the queues of single ports over time."));
    return;
  }
  const {count, step, ports} = data.links;
  const formatShare = (share) => `${formatNumber(100 * share)}%`;
  const peakSize = Math.max(1024, ...ports.flatMap((port) => port.peak_queue_bytes));
  const sizeStep = 2 ** Math.round(Math.log2(peakSize / 4));
  const formatTick = (size) => formatSize(size);
  drawPortSeries(container, "Peak queue", "peak_queue_bytes", formatTick, 1.05 * peakSize, sizeStep);
  drawPortSeries(container, "Utilization", "utilization", formatShare, 1.1, 0.25);
  container.append(
    createNote(
      `The ${ports.length} of ${formatNumber(count)} watched ports with the deepest queues, ` +
        `in step ${step}. links.csv has all.`,
    ),
  );
}
