// Fills forecast.html from its data.

const forecast = JSON.parse(document.getElementById("data").textContent);
const OTHER_COLOR = "#9aa6b6";
const TIME_UNITS = [
  [86400e9, "d"],
  [3600e9, "h"],
  [60e9, "min"],
  [1e9, "s"],
  [1e6, "ms"],
  [1e3, "µs"],
];
// The key, label and color of each part of the lost time.
const PARTS = [
  ["ideal_lost_ns", "lost capacity", SERIES_COLORS[0]],
  ["transport_lost_ns", "transport", SERIES_COLORS[1]],
  ["restart_lost_ns", "restarts and lost work", SERIES_COLORS[4]],
];

function findTimeUnit(nanoseconds) {
  return TIME_UNITS.find(([size]) => Math.abs(nanoseconds) >= size) ?? TIME_UNITS.at(-1);
}

function formatSpan(nanoseconds, digitCount = 3) {
  const [size, unit] = findTimeUnit(nanoseconds);
  return nanoseconds === 0 ? "0" : `${Number((nanoseconds / size).toPrecision(digitCount))} ${unit}`;
}

function formatPercent(share) {
  return `${(100 * share).toLocaleString("en-US", {maximumSignificantDigits: 3})}%`;
}

function formatMeanCount(count) {
  return formatNumber(count, Number.isInteger(count) || count >= 100 ? 0 : 1);
}

function formatInterval({low, high}, formatValue) {
  return `${formatValue(low)} to ${formatValue(high)}`;
}

function formatCombination({values}) {
  return Object.values(values).join(", ");
}

function createSwatch(color) {
  const swatch = createElement("span.swatch");
  swatch.style.background = color;
  return swatch;
}

// The parts of the lost time of `row`, on a scale up to `maxTime`.
function createPartStack(row, maxTime) {
  const segments = PARTS.map(([key, label, color]) => {
    const segment = createElement("span");
    segment.style.width = `${(100 * Math.max(0, row[key])) / (maxTime || 1)}%`;
    segment.style.background = color;
    segment.title = `${label}: ${formatSpan(row[key])}`;
    return segment;
  });
  return createElement("div.stack", ...segments);
}

function createPartLegend() {
  return createElement(
    "div.legend",
    ...PARTS.map(([, label, color]) => createElement("span", createSwatch(color), label)),
  );
}

function showFigures(combination) {
  const {lost_ns: lostTime, lost_share: lostShare, restarts} = combination;
  const figures = [
    [formatPercent(lostShare.estimate), `lost; 95%: ${formatInterval(lostShare, formatPercent)}`],
    [formatSpan(lostTime.estimate), `lost in ${formatSpan(combination.duration_ns)}`],
    [formatMeanCount(restarts.estimate), `restarts; ${formatInterval(restarts, formatMeanCount)}`],
    [formatSpan(combination.transport_lost_ns), "lost by the transport"],
    [formatSpan(combination.healthy_step_ns, 4), "healthy step"],
  ];
  setContent(
    "figures",
    ...figures.map(([value, label]) =>
      createElement("div.figure", createElement("strong", value), label),
    ),
  );
  setContent(
    "setup",
    [
      formatCombination(combination),
      `${formatCount(combination.step_count, "step")} with ` +
        `${formatCount(combination.fault_count, "fault")}`,
      `${formatCount(combination.simulated_step_count, "step")} simulated`,
    ]
      .filter(Boolean)
      .join(" · "),
  );
}

// The charted classes, and all others together.
function listTimelineSeries({classes, binned_lost_ns: totals}) {
  const series = classes
    .filter((row) => row.binned_lost_ns && row.lost_ns !== 0)
    .map((row, index) => [row.name, row.binned_lost_ns, SERIES_COLORS[index]]);
  if (classes.some((row) => !row.binned_lost_ns && row.lost_ns !== 0)) {
    const others = totals.map((total, bin) =>
      series.reduce((rest, [, times]) => rest - times[bin], total),
    );
    series.push(["other classes", others, OTHER_COLOR]);
  }
  return series;
}

function drawTimeline(container, combination, isCumulative) {
  const [size, unit] = findTimeUnit(combination.duration_ns / 3);
  const binDuration = combination.duration_ns / combination.binned_lost_ns.length;
  const formatValue = isCumulative ? (value) => formatSpan(value) : formatPercent;
  const datasets = listTimelineSeries(combination).map(([label, times, color]) => {
    let sum = 0;
    return {
      label,
      data: times.map((time, bin) => ({
        x: ((bin + 0.5) * binDuration) / size,
        y: isCumulative ? (sum += time) : time / binDuration,
      })),
      backgroundColor: color,
      barPercentage: 1,
      categoryPercentage: 1,
    };
  });
  clearCharts(container);
  addChart(container, "Lost time by fault class over the job", 300, {
    type: "bar",
    data: {datasets},
    options: {
      interaction: {mode: "index", axis: "x", intersect: false},
      scales: {
        x: makeAxis(`time in ${unit}`, {
          stacked: true,
          offset: false,
          grid: {offset: false},
          min: 0,
          max: combination.duration_ns / size,
          ticks: {includeBounds: false},
        }),
        y: makeAxis(isCumulative ? "lost so far" : "share of the time lost", {
          stacked: true,
          ticks: {callback: formatValue},
        }),
      },
      plugins: {
        legend: {position: "bottom"},
        tooltip: {
          callbacks: {
            title: ([{raw}]) => formatSpan(raw.x * size),
            label: ({dataset, raw}) => `${dataset.label}: ${formatValue(raw.y)}`,
          },
        },
      },
    },
  });
}

function showClasses({classes, class_count: classCount, lost_ns: total}) {
  const maxTime = Math.max(...classes.map((row) => row.lost_ns));
  const columns = [
    ["Class", (row) => row.name, true],
    ["Table", (row) => row.class, true],
    ["Faults", (row) => formatNumber(row.fault_count)],
    ["Lost time", (row) => formatSpan(row.lost_ns)],
    ["Of total", (row) => (total.estimate > 0 ? formatPercent(row.lost_ns / total.estimate) : "")],
    ["", (row) => createPartStack(row, maxTime), true],
    ["For each fault", (row) => formatSpan(row.lost_ns / (row.fault_count || 1))],
    ["Restarts", (row) => formatMeanCount(row.restarts)],
  ];
  setContent(
    "classes",
    createPartLegend(),
    createTable(classes, columns, "The scenario has no fault."),
    createNote(
      "Overlapping faults divide a step's loss in proportion to what each costs alone." +
        (classes.length < classCount ? ` lost_time.csv has all ${classCount} classes.` : ""),
    ),
  );
}

function showIncidents({worst_incidents: incidents}) {
  const columns = [
    ["Fault", (row) => row.description, true],
    ["Start", (row) => formatSpan(row.start_ns, 4)],
    ["Duration", (row) => (row.end_ns === null ? "forever" : formatSpan(row.end_ns - row.start_ns))],
    ["Lost time", (row) => formatSpan(row.lost_ns)],
    ["Restarts", (row) => formatNumber(row.restarts)],
  ];
  setContent(
    "incidents",
    createTable(incidents, columns, "No fault raises an ideal time or fails a step."),
    createNote("By lost capacity, restarts and lost work."),
  );
}

function showTransportLoss(combination) {
  const {transport_lost_ns: transportTime, ideal_lost_ns: idealTime} = combination;
  const rows = combination.classes
    .filter((row) => row.transport_lost_ns !== 0 || row.ideal_lost_ns !== 0)
    .sort((left, right) => right.transport_lost_ns - left.transport_lost_ns);
  const columns = [
    ["Class", (row) => row.name, true],
    ["Lost capacity", (row) => formatSpan(row.ideal_lost_ns)],
    ["Transport", (row) => formatSpan(row.transport_lost_ns)],
  ];
  setContent(
    "transport",
    createElement(
      "p",
      `The capacity that the faults take adds ${formatSpan(idealTime)} to the ideal times. ` +
        `The transport loses ${formatSpan(transportTime)} more than it does in healthy steps.`,
    ),
    createTable(rows, columns, "No fault meets the traffic."),
    createNote(
      "A value is negative if the slower resource hides some of a healthy step's overhead.",
    ),
  );
}

function createRunLink(name) {
  const link = createElement("a", name);
  link.href = `${name}/report.html`;
  return link;
}

function showSamples({samples}) {
  const columns = [
    ["Run", (row) => createRunLink(row.run), true],
    ["Event", (row) => row.event, true],
    ["Step", (row) => formatNumber(row.step)],
    ["Start", (row) => formatSpan(row.start_ns, 4)],
    ["Faults", (row) => formatNumber(row.fault_count)],
    ["Steps run", (row) => formatNumber(row.step_count)],
    ["Ideal", (row) => formatTime(row.ideal_ns)],
    ["Slowest write", (row) => (row.failed ? "failed" : formatTime(row.slowest_ns))],
  ];
  setContent(
    "samples",
    createTable(samples, columns, "No step has been simulated."),
    createNote("The times are those of each run's last step. Its scenario.toml repeats it."),
  );
}

function showCombination(combination) {
  showFigures(combination);
  showClasses(combination);
  showIncidents(combination);
  showTransportLoss(combination);
  showSamples(combination);
  setSelector("timeline-selector", ["rate", "cumulative"], 0, (index) =>
    drawTimeline(document.getElementById("timeline"), combination, index === 1),
  );
}

function showComparison(combinations) {
  const maxTime = Math.max(...combinations.map((row) => row.lost_ns.estimate));
  const columns = [
    ...Object.keys(combinations[0].values).map((key) => [key, (row) => row.values[key], true]),
    ["Healthy step", (row) => formatSpan(row.healthy_step_ns, 4)],
    ["Lost time", (row) => formatSpan(row.lost_ns.estimate)],
    ["", (row) => createPartStack(row, maxTime), true],
    ["Lost share", (row) => formatPercent(row.lost_share.estimate)],
    ["95% interval", (row) => formatInterval(row.lost_share, formatPercent)],
    ["Restarts", (row) => formatMeanCount(row.restarts.estimate)],
  ];
  setContent("comparison", createPartLegend(), createTable(combinations, columns));
  document.getElementById("comparison-section").hidden = combinations.length === 1;
  setSelector("combination-selector", combinations.map(formatCombination), 0, (index) =>
    showCombination(combinations[index]),
  );
}

function showWarnings() {
  const warnings = [
    forecast.status !== "finished" && "The sampling has not finished.",
    forecast.versions.length > 1 &&
      `The samples are of spray ${forecast.versions.join(" and ")}, whose transports may differ.`,
  ].filter(Boolean);
  setContent("status", warnings.join(" "));
  document.getElementById("status").hidden = warnings.length === 0;
}

showWarnings();
showComparison(forecast.combinations);
