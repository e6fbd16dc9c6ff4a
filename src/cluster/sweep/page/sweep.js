// Fills sweep.html from its data.

const sweep = JSON.parse(document.getElementById("data").textContent);
const measuredCombinations = sweep.combinations.filter((combination) => combination.steps > 0);

function formatCombination(combination) {
  return combination.values.join(", ") || "all seeds";
}

function formatFailures({failed_steps: failedSteps, steps}) {
  return failedSteps > 0 ? ` (${formatShare(failedSteps, steps)} failed)` : "";
}

// In nanoseconds: beyond every successful step. Failed steps are drawn up to there.
function computeEndTime(combinations) {
  const times = combinations.map(({distribution}) => distribution.at(-1)?.[0] ?? 1e3);
  return 1.25 * Math.max(...times);
}

function getCombinationColor(combination) {
  return SERIES_COLORS[measuredCombinations.indexOf(combination) % SERIES_COLORS.length];
}

function showSweepSetup() {
  const keys = sweep.keys.length > 0 ? ` of ${sweep.keys.join(", ")}` : "";
  const seeds = formatCount(sweep.run_count / sweep.combination_count, "seed");
  setContent("setup", `${formatCount(sweep.combination_count, "combination")}${keys} × ${seeds}`);
  const warnings = [
    sweep.finished_run_count < sweep.run_count &&
      `Finished runs: ${sweep.finished_run_count} of ${sweep.run_count}.`,
    sweep.versions.length > 1 &&
      `These runs are of spray ${sweep.versions.join(" and ")}, whose transports may differ.`,
    sweep.combinations.length < sweep.combination_count &&
      `This page shows the first ${sweep.combinations.length} combinations.`,
    sweep.combinations.some((combination) => combination.failed_steps > 0) &&
      "Some steps failed. A failed step has no time, and counts as slower than any other.",
  ].filter(Boolean);
  setContent("status", warnings.join(" "));
  document.getElementById("status").hidden = warnings.length === 0;
}

// With `showsTail`, the share of the steps that took at least each time; else at most that time.
// The curve of a combination with failed steps stays level up to `endTime`.
function makeDistributionSeries(combination, showsTail, endTime) {
  const {distribution, steps, failed_steps: failedSteps} = combination;
  const counts = showsTail
    ? distribution.map(([time, count]) => [time, steps - count + 1])
    : [...distribution.slice(0, 1).map(([time]) => [time, 0]), ...distribution];
  if (failedSteps > 0) {
    counts.push([endTime, showsTail ? failedSteps : steps - failedSteps]);
  }
  return {
    label: formatCombination(combination) + formatFailures(combination),
    data: counts.map(([time, count]) => ({x: time / 1e3, y: (100 * count) / steps})),
    stepped: showsTail ? "after" : "before",
    pointRadius: steps <= 30 ? 2 : 0,
    borderWidth: 2,
    borderColor: getCombinationColor(combination),
    backgroundColor: getCombinationColor(combination),
  };
}

function makeStepTimeAxis(combinations) {
  const endTime = computeEndTime(combinations);
  const medians = combinations.map(({step_ns}) => step_ns.p50 ?? step_ns.min ?? endTime);
  const isWide = endTime > 25 * Math.min(...medians);
  const hasFailure = combinations.some((combination) => combination.failed_steps > 0);
  return makeAxis("step time in µs", {
    max: hasFailure ? endTime / 1e3 : undefined,
    type: isWide ? "logarithmic" : "linear",
    beginAtZero: false,
    ticks: {maxRotation: 0},
  });
}

function drawStepDistribution(container, combinations, showsTail) {
  const formatPercent = (percent) => `${Number(percent.toPrecision(3))}%`;
  const isRound = (value) => /^[125]e/.test(value.toExponential());
  const tailAxis = makeAxis("steps that took at least this long", {
    type: "logarithmic",
    max: 100,
    ticks: {callback: (value) => (isRound(value) ? formatPercent(value) : null)},
  });
  const cumulativeAxis = makeAxis("steps that took at most this long", {
    min: 0,
    max: 100,
    ticks: {callback: formatPercent},
  });
  const describePoint = ({dataset, raw}) =>
    `${dataset.label}: ${formatPercent(raw.y)} at ${formatTime(raw.x * 1e3)}`;
  const endTime = computeEndTime(combinations);
  clearCharts(container);
  addChart(container, "Distribution of step times", 340, {
    type: "line",
    data: {
      datasets: combinations.map((entry) => makeDistributionSeries(entry, showsTail, endTime)),
    },
    options: {
      interaction: {mode: "nearest", intersect: false},
      scales: {x: makeStepTimeAxis(combinations), y: showsTail ? tailAxis : cumulativeAxis},
      plugins: {
        legend: {position: "bottom"},
        tooltip: {callbacks: {title: () => "", label: describePoint}},
      },
    },
  });
}

// One plot has as many combinations as there are colours.
function showStepDistribution(container) {
  const pageSize = SERIES_COLORS.length;
  const pageCount = Math.ceil(measuredCombinations.length / pageSize);
  const pages = Array.from({length: pageCount}, (_, index) =>
    measuredCombinations.slice(index * pageSize, (index + 1) * pageSize),
  );
  const selection = {pageIndex: 0, showsTail: false};
  const updateSelection = (change) => {
    Object.assign(selection, change);
    drawStepDistribution(container, pages[selection.pageIndex], selection.showsTail);
  };
  const labels = pages.map(
    (page, index) => `${index * pageSize + 1}–${index * pageSize + page.length}`,
  );
  setSelector("series-selector", labels, 0, (pageIndex) => updateSelection({pageIndex}));
  setSelector("view-selector", ["cumulative", "tail"], 0, (index) =>
    updateSelection({showsTail: index === 1}),
  );
}

function drawStepRanges(container) {
  const endTime = computeEndTime(measuredCombinations);
  const labels = measuredCombinations.map(
    (entry) => formatCombination(entry) + formatFailures(entry),
  );
  const makeBars = (label, keys, barThickness, alpha) => ({
    label,
    keys,
    data: measuredCombinations.map(({step_ns}) =>
      keys.map((key) => (step_ns[key] ?? endTime) / 1e3),
    ),
    backgroundColor: measuredCombinations.map((entry) => getCombinationColor(entry) + alpha),
    barThickness,
    minBarLength: 2,
    grouped: false,
  });
  const datasets = [
    {...makeBars("median", ["p50", "p50"], 20, ""), backgroundColor: getThemeColor("text")},
    makeBars("p25 to p75", ["p25", "p75"], 14, ""),
    makeBars("up to p99", ["min", "p99"], 6, "99"),
    makeBars("all steps", ["min", "max"], 2, "99"),
  ];
  const describeBar = ({dataset, dataIndex}) => {
    const {step_ns} = measuredCombinations[dataIndex];
    const times = [...new Set(dataset.keys)].map((key) => formatOutcomeTime(step_ns[key], true));
    return `${dataset.label}: ${times.join(" to ")}`;
  };
  addChart(container, "Range of step times", 60 + 28 * measuredCombinations.length, {
    type: "bar",
    data: {labels, datasets},
    options: {
      indexAxis: "y",
      interaction: {mode: "index", axis: "y", intersect: false},
      scales: {
        x: makeStepTimeAxis(measuredCombinations),
        y: {grid: {display: false}, ticks: {autoSkip: false}},
      },
      plugins: {legend: {display: false}, tooltip: {callbacks: {label: describeBar}}},
    },
  });
  container.append(
    createNote(
      "The mark is the median, and the box holds half of the steps. The thick line ends at the " +
        "99th percentile, and the thin one at the slowest step. Failed steps are at the right edge.",
    ),
  );
}

function createRunLink({name, seed}) {
  const link = createElement("a", `${name}, seed ${seed}`);
  link.href = `${name}/report.html`;
  return link;
}

function showCombinationTable() {
  const makeTimeColumn = (heading, key) => [
    heading,
    (row) => formatOutcomeTime(row.step_ns?.[key] ?? null, row.failed_steps > 0),
  ];
  const makeRatioColumn = (heading, getDivisor) => [
    heading,
    ({step_ns}) =>
      step_ns && step_ns.mean !== null && getDivisor(step_ns)
        ? formatNumber(step_ns.mean / getDivisor(step_ns), 3)
        : ABSENT,
  ];
  const columns = [
    ...sweep.keys.map((key, index) => [key, (row) => row.values[index], true]),
    ["Runs", (row) => formatNumber(row.finished_runs)],
    ["Steps", (row) => formatNumber(row.steps)],
    makeTimeColumn("Mean", "mean"),
    makeTimeColumn("Median", "p50"),
    makeTimeColumn("p90", "p90"),
    makeTimeColumn("p99", "p99"),
    makeTimeColumn("Slowest", "max"),
    makeRatioColumn("Mean / first row's", () => sweep.combinations[0].step_ns?.mean),
    makeRatioColumn("Mean / fault-free ideal", (times) => times.mean_fault_free_ideal),
    ["Failed steps", (row) => formatNumber(row.failed_steps)],
    ["Slowest run", (row) => (row.slowest_run ? createRunLink(row.slowest_run) : ABSENT)],
  ];
  setContent("combinations", createTable(sweep.combinations, columns));
}

showSweepSetup();
showCombinationTable();
if (measuredCombinations.length > 0) {
  showStepDistribution(document.getElementById("distribution"));
  drawStepRanges(document.getElementById("ranges"));
} else {
  for (const id of ["distribution", "ranges"]) {
    setContent(id, createNote("No finished run has a step with a write."));
  }
}
