// The critical path of the slowest step, and the findings about it and about slow blocks.

const PATH_PART_COLORS = {
  start_delay_ns: "#c5ccd6",
  compute_ns: "#8792a2",
  intra_host_ns: "#6aa84f",
  posting_ns: "#9b6fd6",
  wire_ns: "#2f7ed8",
  latency_ns: "#58b7b0",
  queueing_ns: "#e9a13b",
  unattributed_ns: "#b9846b",
  fault_ns: "#d6453d",
};
// A block is slow if it takes this many times its own ideal time.
const SLOW_BLOCK_RATIO = 1.5;
const MAX_FAULT_FINDING_COUNT = 3;

// The parts that took any time in `times`, which is the path or one of its blocks.
function listPathParts(times) {
  return data.critical_path.parts
    .map(({key, label}) => ({key, label, time: times[key]}))
    .filter(({time}) => time > 0);
}

function formatPathShare(time) {
  return formatShare(time, slowestStep.slowest_ns);
}

function findCriticalPath() {
  const path = data.critical_path;
  if (!path) {
    return [];
  }
  const parts = listPathParts(path)
    .sort((left, right) => right.time - left.time)
    .map(({label, time}) => `${label} ${formatPathShare(time)}`);
  const findings = [
    [`Critical path: ${formatCount(path.writes, "write")}.`, `Its time: ${parts.join(", ")}.`],
    ...path.faults
      .slice(0, MAX_FAULT_FINDING_COUNT)
      .map(({fault, description, time_ns: time}) => [
        `Fault ${fault}: ${description}.`,
        `It added ${formatTime(time)} to the critical path, ${formatPathShare(time)} of the step.`,
      ]),
  ];
  const {faults} = slowestStep;
  if (path.faults.length === 0 && faults.length > 0 && faults.length <= MAX_FAULT_FINDING_COUNT) {
    findings[0][1] += ` None of it is traced to ${faults.map((fault) => fault.description).join(" or ")}.`;
  }
  return findings;
}

function findSlowBlock() {
  const block = data.traffic.reduce(
    (slowest, other) => (other.slowdown > slowest.slowdown ? other : slowest),
    {slowdown: 0},
  );
  return setup.block_count < 2 || block.slowdown < SLOW_BLOCK_RATIO
    ? null
    : [
        `Slow block ${block.index}: ${block.name ?? block.pattern}.`,
        `It took ${formatTime(block.duration_ns)}, ${formatNumber(block.slowdown, 1)} times the ` +
          `${formatTime(block.ideal_duration_ns)} that it needs with the fabric to itself.`,
      ];
}

// A stacked bar whose full width is the step's duration.
function createPathBar(times) {
  const segments = listPathParts(times).map(({key, label, time}) => {
    const segment = createElement("span");
    segment.style.width = `${(100 * time) / slowestStep.slowest_ns}%`;
    segment.style.background = PATH_PART_COLORS[key];
    segment.title = `${label}: ${formatTime(time)}`;
    return segment;
  });
  return createElement("div.stack", ...segments);
}

function createPathLegend(path) {
  const entries = listPathParts(path).map(({key, label, time}) => {
    const swatch = createElement("span.swatch");
    swatch.style.background = PATH_PART_COLORS[key];
    return createElement("span", swatch, `${label} ${formatTime(time)} (${formatPathShare(time)})`);
  });
  return createElement("div.legend", ...entries);
}

function showCriticalPath() {
  const path = data.critical_path;
  if (!path) {
    document.getElementById("critical-path").parentElement.remove();
    return;
  }
  const capitalizeText = (text) => text[0].toUpperCase() + text.slice(1);
  setContent("critical-path-heading", `Critical path of step ${slowestStep.step}`);
  setContent(
    "critical-path",
    createPathBar(path),
    createPathLegend(path),
    createTable(path.blocks, [
      ["Block, in time order", (block) => `${block.traffic}: ${block.name}`, true],
      ["Writes", (block) => formatNumber(block.writes)],
      ...listPathParts(path).map(({key, label}) => [
        capitalizeText(label),
        (block) => formatTime(block[key]),
      ]),
      ["Share of the step", createPathBar, true],
    ]),
    describeOmission(path.blocks.length, path.block_count, "blocks that took longest"),
    path.faults.length === 0
      ? ""
      : createTable(path.faults, [
          ["Fault", ({fault, description}) => `${fault}: ${description}`, true],
          ["Time on the path", (fault) => formatTime(fault.time_ns)],
          ["Share of the step", (fault) => formatPathShare(fault.time_ns)],
        ]),
    createNote(
      "The chain of dependent writes that ends with the last completion. Queueing is what the " +
        "other parts leave: other blocks' traffic, switch queues and congestion control. " +
        "Unattributed time is either that or a fault's indirect effect.",
    ),
  );
}
