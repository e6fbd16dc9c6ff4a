// The charts. Each function draws into a container that is already in the page.

function getThemeColor(name) {
  return getComputedStyle(document.documentElement).getPropertyValue(`--${name}`).trim();
}

const SERIES_COLORS = [
  getThemeColor("accent"),
  "#e08a1e",
  "#1f9d8b",
  "#a259c4",
  "#d1495b",
  "#7a8b1f",
];
const MAP_COLORS = [
  [255, 237, 184],
  [250, 173, 82],
  [222, 76, 50],
  [122, 16, 60],
];
// A larger value must stand out more from the background.
if (matchMedia("(prefers-color-scheme: dark)").matches) {
  MAP_COLORS.reverse();
}

Chart.defaults.animation = false;
Chart.defaults.maintainAspectRatio = false;
Chart.defaults.color = getThemeColor("muted");
Chart.defaults.borderColor = getThemeColor("rule");
Chart.defaults.font.family = "system-ui, sans-serif";
Chart.defaults.plugins.legend.labels.boxWidth = 12;

function clearCharts(container) {
  container.querySelectorAll("canvas").forEach((canvas) => Chart.getChart(canvas).destroy());
  container.replaceChildren();
}

function addChart(container, description, height, config) {
  const canvas = createElement("canvas");
  canvas.setAttribute("role", "img");
  canvas.setAttribute("aria-label", description);
  const frame = createElement("div.chart", canvas);
  frame.style.height = `${height}px`;
  container.append(frame);
  new Chart(canvas, config);
}

function makeAxis(title, options = {}) {
  return {type: "linear", title: {display: true, text: title}, ...options};
}

// One band for each interval in which faults are active during `step`, in microseconds.
function makeFaultBands(step) {
  const bands = new Map();
  for (const fault of step.faults) {
    const start = Math.max(0, fault.start_ns - step.start_ns);
    const end = Math.min(step.slowest_ns, (fault.end_ns ?? Infinity) - step.start_ns);
    if (start < end) {
      const key = `${start} ${end}`;
      const band = bands.get(key) ?? {start: start / 1e3, end: end / 1e3, faults: []};
      band.faults.push(fault);
      bands.set(key, band);
    }
  }
  return [...bands.values()].sort((left, right) => left.start - right.start);
}

const MAX_BAND_COUNT = 8;
const BAND_HEIGHT = 17;

// Draws each band as a labelled bar above the plot, with a line down from its start.
function makeBandPlugin(bands) {
  return {
    id: "faultBands",
    afterDatasetsDraw({ctx, chartArea, scales}) {
      ctx.save();
      ctx.font = `11px ${Chart.defaults.font.family}`;
      ctx.fillStyle = getThemeColor("bad");
      bands.forEach((band, index) => {
        const [left, right] = [band.start, band.end].map((time) => scales.x.getPixelForValue(time));
        const isLabelled = index < MAX_BAND_COUNT;
        const top = isLabelled ? index * BAND_HEIGHT : chartArea.top;
        ctx.globalAlpha = 0.5;
        ctx.fillRect(left, top, 1, chartArea.bottom - top);
        if (isLabelled) {
          ctx.globalAlpha = 0.14;
          ctx.fillRect(left, top, Math.max(2, right - left), BAND_HEIGHT - 2);
          ctx.globalAlpha = 1;
          const others = band.faults.length > 1 ? `, and ${band.faults.length - 1} more` : "";
          const label = band.faults[0].description + others;
          const labelLeft = Math.min(left + 5, chartArea.right - ctx.measureText(label).width);
          ctx.fillText(label, Math.max(0, labelLeft), top + 11);
        }
      });
      ctx.restore();
    },
  };
}

function drawGoodput(container, step) {
  clearCharts(container);
  if (step.goodput === null) {
    container.append(createNote("No byte was placed in this step."));
    return;
  }
  const {start_ns: start, bin_ns: width, bytes} = step.goodput;
  const points = [...bytes, 0].map((size, index) => ({
    x: Math.max(0, start + index * width - step.start_ns) / 1e3,
    y: (size * 8e9) / width,
  }));
  const bands = makeFaultBands(step);
  const bandsHeight = Math.min(bands.length, MAX_BAND_COUNT) * BAND_HEIGHT;
  const datasets = [
    {
      label: `goodput in bins of ${formatTime(width)}`,
      data: points,
      stepped: true,
      fill: true,
      borderColor: SERIES_COLORS[0],
      backgroundColor: `${SERIES_COLORS[0]}22`,
    },
  ];
  if (step.ideal_ns !== null) {
    datasets.push({
      label: `ideal time, ${formatTime(step.ideal_ns)}`,
      data: [0, Math.max(...points.map(({y}) => y))].map((y) => ({x: step.ideal_ns / 1e3, y})),
      borderColor: getThemeColor("good"),
      backgroundColor: "transparent",
      borderDash: [5, 4],
    });
  }
  addChart(container, "Goodput over time", 250 + bandsHeight, {
    type: "line",
    data: {datasets},
    plugins: [makeBandPlugin(bands)],
    options: {
      layout: {padding: {top: bandsHeight + 4}},
      elements: {point: {radius: 0}, line: {borderWidth: 1.5}},
      interaction: {mode: "nearest", axis: "x", intersect: false},
      scales: {
        x: makeAxis("µs from the step's start", {
          min: 0,
          max: 1.01 * Math.max(points.at(-1).x, step.slowest_ns / 1e3),
          ticks: {includeBounds: false},
        }),
        y: {min: 0, ticks: {callback: formatRate, maxTicksLimit: 6}},
      },
      plugins: {
        legend: {position: "bottom"},
        tooltip: {
          filter: ({datasetIndex}) => datasetIndex === 0,
          callbacks: {
            title: () => "",
            label: ({raw}) => `${formatTime(raw.x * 1e3)}: ${formatRate(raw.y)}`,
          },
        },
      },
    },
  });
}

function drawSteps(container, steps) {
  const hasFewSteps = steps.length <= 4;
  const makeSeries = (label, getTime, color) => ({
    label,
    data: steps.map(getTime).map((time) => (time === null ? null : time / 1e3)),
    backgroundColor: color,
    borderColor: color,
    borderWidth: 1.5,
    pointRadius: steps.length <= 100 ? 2 : 0,
    maxBarThickness: 34,
  });
  const getIdealTime = (step) => (step.failed_writes > 0 ? null : step.ideal_ns);
  const datasets = [
    makeSeries("slowest write", getStepTime, SERIES_COLORS[0]),
    makeSeries("ideal", getIdealTime, getThemeColor("good")),
  ];
  if (steps.some((step) => step.ideal_ns !== step.fault_free_ideal_ns)) {
    datasets.push(
      makeSeries("ideal without faults", (step) => step.fault_free_ideal_ns, "#9aa6b6"),
    );
  }
  // A failed step's bar has its own axis, and spans the plot.
  const failureScales = {};
  if (steps.some((step) => step.failed_writes > 0)) {
    failureScales.failure = {axis: hasFewSteps ? "x" : "y", display: false, min: 0, max: 1};
    datasets.push({
      type: "bar",
      label: "failed step",
      data: steps.map((step) => (step.failed_writes > 0 ? 1 : null)),
      [hasFewSteps ? "xAxisID" : "yAxisID"]: "failure",
      backgroundColor: `${getThemeColor("bad")}66`,
      grouped: false,
      barPercentage: 1,
      categoryPercentage: 1,
    });
  }
  addChart(container, "Step time beside ideal", 240, {
    type: hasFewSteps ? "bar" : "line",
    data: {labels: steps.map(({step}) => `step ${step}`), datasets},
    options: {
      indexAxis: hasFewSteps ? "y" : "x",
      interaction: {mode: "index", axis: hasFewSteps ? "y" : "x", intersect: false},
      scales: {
        [hasFewSteps ? "x" : "y"]: makeAxis("µs", {min: 0}),
        [hasFewSteps ? "y" : "x"]: {
          grid: {display: false},
          ticks: {maxTicksLimit: 8, maxRotation: 0},
        },
        ...failureScales,
      },
      plugins: {
        legend: {position: "bottom"},
        tooltip: {
          filter: ({raw}) => raw !== null,
          callbacks: {
            label: ({dataset, raw}) =>
              dataset.type === "bar" ? dataset.label : `${dataset.label}: ${formatTime(raw * 1e3)}`,
          },
        },
      },
    },
  });
}

function drawDistribution(container, blocks) {
  const datasets = blocks
    .filter((block) => block.distribution.length > 0)
    .map((block, index) => ({
      label: `${block.index}: ${block.name ?? block.pattern}`,
      data: [[block.distribution[0][0], 0], ...block.distribution].map(([time, count]) => ({
        x: time / 1e3,
        y: (100 * count) / block.writes.posted,
      })),
      borderColor: SERIES_COLORS[index % SERIES_COLORS.length],
      backgroundColor: SERIES_COLORS[index % SERIES_COLORS.length],
    }));
  const getTimes = (key) => blocks.map((block) => block.writes.completion_ns[key]).filter(Boolean);
  const isWide = Math.max(...getTimes("max")) > 50 * Math.min(...getTimes("p50"));
  const type = isWide ? "logarithmic" : "linear";
  addChart(container, "Distribution of completion times", 240, {
    type: "line",
    data: {datasets},
    options: {
      elements: {point: {radius: 0}, line: {borderWidth: 2}},
      interaction: {mode: "nearest", intersect: false},
      scales: {
        x: makeAxis("µs from the post to the completion", {type, ticks: {maxRotation: 0}}),
        y: makeAxis("% of the writes", {min: 0, max: 100}),
      },
      plugins: {legend: {position: "bottom"}},
    },
  });
}

// `share` is in [0, 1].
function getMapColor(share) {
  const position = share * (MAP_COLORS.length - 1);
  const index = Math.min(Math.floor(position), MAP_COLORS.length - 2);
  const mixChannel = (value, channel) =>
    Math.round(value + (MAP_COLORS[index + 1][channel] - value) * (position - index));
  return `rgb(${MAP_COLORS[index].map(mixChannel)})`;
}

// `values` has one row of columns for each plane. The colours span the values above 0, unless those
// differ by at most `resolution`.
function drawMap(container, setup, leavesPerColumn, {title, values, formatValue, resolution}) {
  const maximum = Math.max(...values);
  if (maximum === 0) {
    container.append(createElement("h3", title, createElement("span.note", "none")));
    return;
  }
  const minimum = resolution ? Math.min(...values.filter((value) => value > 0)) : 0;
  if (maximum - minimum <= resolution && !values.includes(0)) {
    const note = `about ${formatValue(maximum)} everywhere; the trims and drops tell the ports apart`;
    container.append(createElement("h3", title, createElement("span.note", note)));
    return;
  }
  const scaleStart = maximum - minimum <= resolution ? 0 : minimum;
  const columnCount = values.length / setup.planes;
  const cells = values.map((value, index) => ({
    x: index % columnCount,
    y: Math.floor(index / columnCount),
    value,
  }));
  const describeCell = ({x, y, value}) => {
    const lastLeaf = Math.min(setup.leaves, (x + 1) * leavesPerColumn) - 1;
    const leaves = leavesPerColumn > 1 ? `leaves ${x * leavesPerColumn}–${lastLeaf}` : `leaf ${x}`;
    return `plane ${y}, ${leaves}: ${formatValue(value)}`;
  };
  const scale = createElement("span.scale");
  scale.style.background = `linear-gradient(to right, ${MAP_COLORS.map((color) => `rgb(${color})`)})`;
  container.append(
    createElement(
      "h3",
      title,
      createElement(
        "span.note",
        `largest at ${describeCell(cells[values.indexOf(maximum)])}\u2003 ${formatValue(scaleStart)}`,
        scale,
        formatValue(maximum),
      ),
    ),
  );

  const gap = columnCount <= 128 ? 1 : 0;
  const emptyColor = getThemeColor("page");
  const makeIndexAxis = (count, callback) => ({
    type: "linear",
    min: -0.5,
    max: count - 0.5,
    offset: false,
    grid: {display: false},
    border: {display: false},
    afterBuildTicks: (axis) => {
      const stride = 2 ** Math.max(0, Math.ceil(Math.log2(count / 16)));
      axis.ticks = Array.from({length: Math.ceil(count / stride)}, (_, index) => ({
        value: index * stride,
      }));
    },
    ticks: {callback, font: {size: 10}, maxRotation: 0, padding: 2, autoSkipPadding: 0},
  });
  addChart(container, title, 30 + Math.min(setup.planes, 16) * 14, {
    type: "matrix",
    data: {
      datasets: [
        {
          data: cells,
          backgroundColor: ({raw}) =>
            raw?.value ? getMapColor((raw.value - scaleStart) / (maximum - scaleStart)) : emptyColor,
          width: ({chart}) => (chart.chartArea?.width ?? 0) / columnCount - gap + (gap ? 0 : 0.5),
          height: ({chart}) => (chart.chartArea?.height ?? 0) / setup.planes - 1,
        },
      ],
    },
    options: {
      scales: {
        x: makeIndexAxis(columnCount, (column) => `leaf ${column * leavesPerColumn}`),
        y: makeIndexAxis(setup.planes, (plane) => `plane ${plane}`),
      },
      plugins: {
        legend: {display: false},
        tooltip: {callbacks: {title: () => "", label: ({raw}) => describeCell(raw)}},
      },
    },
  });
}
