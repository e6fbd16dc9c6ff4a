// The iterations of the graph blocks: compute beside exposed communication.

const ITERATION_PARTS = [
  {
    label: "compute",
    color: PATH_PART_COLORS.compute_ns,
    getTime: (times) => times.compute_ns - times.overlapped_ns,
  },
  {label: "compute, communication hidden", color: "#7fb0e6", getTime: (times) => times.overlapped_ns},
  {label: "exposed communication", color: "#e9a13b", getTime: (times) => times.exposed_communication_ns},
];
const MAX_JOB_FINDING_COUNT = 3;

function getJobName(job) {
  return `${job.index}: ${job.name}`;
}

function getRankTime(job) {
  return job.compute_ns + job.exposed_communication_ns;
}

function findJobs() {
  return data.jobs.first.slice(0, MAX_JOB_FINDING_COUNT).map((job) => {
    const {count, failed, mean} = job.iteration_ns;
    return [
      `Job ${getJobName(job)}.`,
      failed > 0
        ? `${formatNumber(failed)} of ${formatCount(count, "iteration")} did not end.`
        : `An iteration takes ${formatTime(mean)}. The mean rank computes for ` +
          `${formatTime(job.compute_ns)} and waits for ${formatTime(job.exposed_communication_ns)} ` +
          `(${formatShare(job.exposed_communication_ns, getRankTime(job))}).`,
    ];
  });
}

// A stacked bar whose full width is `fullTime`.
function createIterationBar(job, fullTime) {
  const segments = ITERATION_PARTS.map(({label, color, getTime}) => {
    const segment = createElement("span");
    segment.style.width = `${(100 * getTime(job)) / fullTime}%`;
    segment.style.background = color;
    segment.title = `${label}: ${formatTime(getTime(job))}`;
    return segment;
  });
  return createElement("div.stack", ...segments);
}

function drawIterations(container, job) {
  clearCharts(container);
  addChart(container, `Iterations of job ${getJobName(job)}`, 240, {
    type: "bar",
    data: {
      labels: job.series.map((_, index) => index * job.group_size),
      datasets: ITERATION_PARTS.map(({label, color, getTime}) => ({
        label,
        data: job.series.map(getTime),
        backgroundColor: color,
        maxBarThickness: 48,
      })),
    },
    options: {
      interaction: {mode: "index", intersect: false},
      scales: {
        x: {
          stacked: true,
          grid: {display: false},
          title: {
            display: true,
            text: job.group_size > 1 ? `iteration (means of ${job.group_size})` : "iteration",
          },
        },
        y: {stacked: true, min: 0, ticks: {callback: formatTime}},
      },
      plugins: {
        legend: {position: "bottom"},
        tooltip: {
          callbacks: {
            title: ([{label}]) => `Iteration ${label}`,
            label: ({dataset, raw}) => `${dataset.label}: ${formatTime(raw)}`,
          },
        },
      },
    },
  });
}

function showJobs() {
  const {count, first: jobs} = data.jobs;
  if (count === 0) {
    document.getElementById("jobs").parentElement.remove();
    return;
  }
  const fullTime = Math.max(1, ...jobs.map(getRankTime));
  const formatJobTime = (job, time) => formatOutcomeTime(time, job.iteration_ns.failed > 0);
  const chart = createElement("div");
  setContent(
    "jobs",
    createTable(jobs, [
      ["Job", getJobName, true],
      ["Ranks", (job) => formatNumber(job.ranks)],
      [
        "Iterations",
        ({iteration_ns: {count, failed}}) =>
          (failed > 0 ? `${formatNumber(count - failed)} of ` : "") + formatNumber(count),
      ],
      ["Mean time", (job) => formatJobTime(job, job.iteration_ns.mean)],
      ["Slowest", (job) => formatJobTime(job, job.iteration_ns.max)],
      ["Compute", (job) => formatJobTime(job, job.compute_ns)],
      ["Exposed communication", (job) => formatJobTime(job, job.exposed_communication_ns)],
      ["Mean rank", (job) => createIterationBar(job, fullTime), true],
    ]),
    describeOmission(jobs.length, count, "first jobs"),
    chart,
    createNote(
      "Means over the ranks. Communication is exposed while a rank runs no compute node, which " +
        "includes its waits for slower ranks. An iteration that failed has no bar.",
    ),
  );
  setSelector("job-selector", jobs.map(getJobName), 0, (index) => drawIterations(chart, jobs[index]));
}
