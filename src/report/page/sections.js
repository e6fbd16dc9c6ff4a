// Fills each section of the page from the run's data.

// Only these keys hold sentences that spray wrote. A name can be the user's.
const SENTENCE_KEYS = new Set(["description", "evidence", "explanation", "statement"]);

const data = JSON.parse(document.getElementById("data").textContent, (key, value) =>
  SENTENCE_KEYS.has(key) && typeof value === "string"
    ? value.replace(/(\d) ?us\b/g, "$1\u00a0µs")
    : value,
);
const {setup, packets} = data;
const slowestStep = data.step_details.find(({step}) => step === data.slowest_step);

const TIER_NAMES = ["leaf uplinks", "spine ports", "leaf downlinks", "spine uplinks", "core ports"];

function getHost(nic) {
  return Math.floor(nic / setup.nics_per_host);
}

function getLoadRatio(step, receiver) {
  return (receiver.bytes * step.receiver_count) / step.placed_bytes;
}

function showHeader() {
  setContent(
    "setup",
    [
      `${formatCount(setup.hosts, "host")}, ${formatCount(setup.hosts * setup.nics_per_host, "NIC")}`,
      `${formatCount(setup.planes, "plane")} of ${formatCount(setup.leaves, "leaf", "leaves")} and ` +
        `${formatCount(setup.spines * setup.pods, "spine")} at ${formatRate(setup.link_bits_per_second)}`,
      ...(setup.pods > 1 ? [`${setup.pods} pods, ${formatCount(setup.spines * setup.cores, "core")} a plane`] : []),
      `${setup.path_label} labels, ${setup.path_selection} paths, ` +
        `${setup.congestion_control} congestion control`,
      formatCount(setup.fault_count, "fault"),
    ].join(" · "),
  );
  setContent("footer", `Digest ${data.digest}. scenario.toml, beside this file, repeats the run.`);
  if (data.status !== "finished") {
    setContent(
      "status",
      `The run ${data.status === "failed" ? "failed" : "was interrupted"}. ` +
        `This page covers ${data.finished_step_count} of ${formatCount(setup.step_count, "step")}.`,
    );
    document.getElementById("status").hidden = false;
  }
}

function showFigures() {
  const {writes} = data;
  const {count: stepCount, failed: failedStepCount} = data.step_ns;
  const slowdownText = [
    data.finished_step_count > 1 ? `in step ${slowestStep.step}, the slowest` : "over the ideal",
    slowestStep.ideal_ns > slowestStep.fault_free_ideal_ns &&
      `${formatNumber(slowestStep.slowest_ns / slowestStep.fault_free_ideal_ns, 3)} over the ` +
        "ideal without faults",
  ]
    .filter(Boolean)
    .join("; ");
  const figures = [
    failedStepCount > 0
      ? ["Failed steps", formatNumber(failedStepCount), `of ${formatCount(stepCount, "step")}`]
      : ["Slowdown", formatNumber(slowestStep.slowdown, 3), slowdownText],
    [
      data.jobs.count > 0 ? "Step time" : "Slowest write",
      formatOutcomeTime(getStepTime(slowestStep), failedStepCount > 0),
      `ideal ${formatTime(slowestStep.ideal_ns)}`,
    ],
    [
      "Writes",
      formatLargeNumber(writes.posted),
      writes.failed ? createElement("b.broken", `${formatNumber(writes.failed)} failed`) : "all ok",
    ],
    [
      "Data packets",
      formatLargeNumber(packets.data),
      `${formatShare(packets.retransmitted, packets.data)} retransmitted`,
    ],
    [
      "Trimmed",
      formatLargeNumber(packets.trimmed),
      `${formatShare(packets.trimmed, packets.data)} of data packets`,
    ],
    [
      "Dropped",
      formatLargeNumber(packets.dropped),
      `${formatNumber(packets.dropped_by_faults)} by faults`,
    ],
  ];
  setContent(
    "figures",
    ...figures.map(([label, value, detail]) =>
      createElement("div.figure", label, createElement("strong", value), detail),
    ),
  );
}

function showPromises() {
  setContent(
    "promises",
    ...data.promises.map(({name, statement, verdict, limit_exceeded: isExceeded, evidence}) =>
      createElement(
        "div.promise",
        createElement("strong", name),
        createElement("div", statement, createNote(evidence)),
        isExceeded && verdict !== "broken"
          ? createElement(`span.badge.${verdict}.exceeded`, `${verdict.replace("_", " ")}, limit exceeded`)
          : createElement(`span.badge.${verdict}`, verdict.replace("_", " ")),
      ),
    ),
  );
}

function showReceivers(step) {
  const createLoadBar = (receiver) => {
    const bar = createElement("span.bar");
    bar.style.width = `${(80 * receiver.bytes) / step.receivers[0].bytes}px`;
    return createElement("span", bar, formatNumber(getLoadRatio(step, receiver), 2));
  };
  setContent("receivers-heading", `Busiest receivers in step ${step.step}`);
  setContent(
    "receivers",
    createTable(
      step.receivers,
      [
        ["NIC", (receiver) => receiver.nic],
        ["Host", (receiver) => getHost(receiver.nic)],
        ["Leaf", (receiver) => receiver.leaf],
        ["Received", (receiver) => formatSize(receiver.bytes)],
        ["Over the mean", createLoadBar],
        ["Trims", (receiver) => formatNumber(receiver.trimmed)],
        ["Last byte", (receiver) => formatTime(receiver.last_placement_ns)],
      ],
      "No NIC received a byte.",
    ),
  );
}

function showStepDetails() {
  const details = data.step_details;
  const labels = details.map((step) => {
    const remark = step.failed_writes > 0 ? " (failed)" : step === slowestStep ? " (slowest)" : "";
    return `step ${step.step}${remark}`;
  });
  setSelector("step-selector", labels, details.indexOf(slowestStep), (index) => {
    drawGoodput(document.getElementById("goodput"), details[index]);
    showReceivers(details[index]);
  });
}

function showTimeCharts() {
  const formatPercentiles = ({p50, p99, max, failed}) =>
    Object.entries({p50, p99, maximum: max})
      .map(([label, time]) => `${label} ${formatOutcomeTime(time, failed > 0)}`)
      .join(", ") + ".";
  const steps = document.getElementById("steps");
  drawSteps(steps, data.steps);
  steps.append(
    createNote(
      data.finished_step_count > 1
        ? `${formatCount(data.finished_step_count, "step")}: ${formatPercentiles(data.step_ns)}`
        : `The ideal time is a lower bound, set by ${slowestStep.bottleneck.description}.`,
    ),
  );
  const distribution = document.getElementById("distribution");
  drawDistribution(distribution, data.traffic);
  distribution.append(
    createNote(
      `${data.writes.failed > 0 ? "Successful" : "All"} writes: ` +
        formatPercentiles(data.writes.completion_ns),
    ),
  );
}

function showWrites() {
  const lists = [data.last_writes, data.longest_writes];
  const initialIndex = data.last_writes[0]?.cause === "late post" ? 1 : 0;
  setSelector(
    "write-selector",
    ["last to complete", "longest from the post"],
    initialIndex,
    (index) => {
      setContent(
        "writes",
        createTable(
          lists[index],
          [
            ["Step", (write) => write.step],
            ["From", (write) => write.src],
            ["To", (write) => write.dst],
            ["Size", (write) => formatSize(write.bytes)],
            ["Posted", (write) => formatTime(write.posted_ns)],
            ["Completed", (write) => formatTime(write.completed_ns)],
            ["Took", (write) => formatTime(write.completed_ns - write.posted_ns)],
            ["Cause", (write) => createElement("span.badge.cause", write.cause), true],
            ["Evidence", (write) => write.explanation, true],
          ],
          "No write completed.",
        ),
      );
    },
  );
}

function showMaps() {
  const {tiers, fault_losses: faultLosses, leaves_per_column: leavesPerColumn} = data.maps;
  const container = document.getElementById("maps");
  setSelector("tier-selector", ["all switch ports", ...TIER_NAMES.slice(0, tiers.length)], 0, (index) => {
    const selectedTiers = index === 0 ? tiers : [tiers[index - 1]];
    const combineTiers = (key, combine) =>
      faultLosses.map((_, cell) =>
        selectedTiers.reduce((result, tier) => combine(result, tier[key][cell]), 0),
      );
    const makeCountMap = (title, values) => ({title, values, formatValue: formatNumber});
    const addCounts = (left, right) => left + right;
    clearCharts(container);
    [
      makeCountMap("Data packets lost to faults, on any link of the leaf", faultLosses),
      makeCountMap("Trimmed packets", combineTiers("trimmed", addCounts)),
      makeCountMap("Data packets dropped by a full buffer", combineTiers("dropped", addCounts)),
      {
        title: "Peak queue",
        values: combineTiers("peak_queue", Math.max),
        formatValue: formatSize,
        resolution: setup.port_buffer_bytes / 16,
      },
    ].forEach((map) => drawMap(container, setup, leavesPerColumn, map));
    container.append(createNote("A spine port counts towards the leaf that it points at."));
  });
}

// A note if a table has only `rowCount` of `totalCount` rows.
function describeOmission(rowCount, totalCount, order) {
  return rowCount < totalCount
    ? createNote(`The ${rowCount} of ${formatNumber(totalCount)} ${order}.`)
    : "";
}

function showSuspects() {
  const {count, worst} = data.suspects;
  setContent(
    "suspects",
    createTable(
      worst,
      [
        ["Inspect", (suspect) => suspect.name, true],
        ["Symptom", (suspect) => createElement("span.badge.cause", suspect.symptom), true],
        ["Status", (suspect) => suspect.status, true],
        ["First seen", (suspect) => formatTime(suspect.first_seen_ns)],
        ["Evidence", describeSuspectEvidence, true],
      ],
      data.suspects.is_omitted
        ? "A forecast's samples have no suspects. To find them, run this directory's scenario.toml."
        : "The endpoints' evidence singles out no component.",
    ),
    describeOmission(worst.length, count, "suspects that are worst; suspects.csv has all"),
    createNote(
      "From what the NICs themselves observed. Their transports retired a path " +
        `${formatCount(data.paths.retirements, "time")}, and restored one ` +
        `${formatCount(data.paths.restorations, "time")}.`,
    ),
  );
}

function showLossyLinks() {
  const {count, largest} = data.lossy_links;
  setContent(
    "lossy-links",
    createTable(
      largest,
      [
        ["Location", (link) => link.name, true],
        ["Links", (link) => formatNumber(link.links)],
        ["Lost", (link) => formatNumber(link.lost_packets)],
        ["Retired", (link) => formatNumber(link.retirements)],
        ["Restored", (link) => formatNumber(link.restorations)],
        ["First retired", (link) => formatTime(link.first_retirement_ns)],
      ],
      "No link lost a data packet.",
    ),
    describeOmission(largest.length, count, "locations that lost most"),
    createNote("From the simulator's counters, which no endpoint has."),
  );
}

function showCounters() {
  const tiers = Object.values(data.tiers).map((tier, index) => ({
    name: TIER_NAMES[index],
    ...tier,
  }));
  const counters = [
    ["Data packets, first transmissions", packets.data],
    ["Retransmissions", packets.retransmitted],
    ["Arrived when already placed", packets.spurious],
    ["Losses detected after 6 round trips", packets.timeouts],
    ["Control packets", packets.control],
    ["Connections", data.connections],
    ["Bytes of transport state for each", data.connection_state_bytes],
  ];
  setContent(
    "counters",
    createTable(counters, [
      ["Transport", ([label]) => label, true],
      ["Total", ([, value]) => formatNumber(value)],
    ]),
    createTable(tiers, [
      ["Switch ports", (tier) => tier.name, true],
      ["Trimmed", (tier) => formatNumber(tier.trimmed)],
      ["Dropped data", (tier) => formatNumber(tier.dropped)],
      ["Dropped headers", (tier) => formatNumber(tier.dropped_headers + tier.dropped_control)],
      ["Peak queue", (tier) => formatSize(tier.peak_queue_bytes)],
    ]),
  );
}

function showTraffic() {
  const formatBandwidth = (rate) =>
    rate === null ? ABSENT : `${formatNumber(rate / 1e9, 2)} GB/s`;
  setContent(
    "traffic",
    createTable(
      data.traffic,
      [
        ["Block", (block) => `${block.index}: ${block.name ?? block.pattern}`, true],
        ["Writes", (block) => formatNumber(block.writes.posted)],
        ["Failed", (block) => formatNumber(block.writes.failed)],
        ["Payload", (block) => formatSize(block.writes.ok_bytes)],
        ["p50", (block) => formatTime(block.writes.completion_ns.p50)],
        ["p99", (block) => formatTime(block.writes.completion_ns.p99)],
        ["From", (block) => formatTime(block.start_ns)],
        ["Until", (block) => formatOutcomeTime(block.slowest_ns, block.writes.failed > 0)],
        ["Duration", (block) => formatOutcomeTime(block.duration_ns, block.writes.failed > 0)],
        ["Ideal alone", (block) => formatTime(block.ideal_duration_ns)],
        ["Slowdown", (block) => formatNumber(block.slowdown, 3)],
        ["algbw", (block) => formatBandwidth(block.algbw_bytes_per_second)],
        ["busbw", (block) => formatBandwidth(block.busbw_bytes_per_second)],
        ["As in nccl-tests'", (block) => block.collective ?? ABSENT],
      ],
      "The scenario has no traffic.",
    ),
    describeOmission(data.traffic.length, setup.block_count, "blocks furthest over their ideal"),
  );
}

function formatFaultSteps(fault) {
  return fault.failed_steps > 0
    ? createElement("b.broken", `${formatNumber(fault.failed_steps)} failed`)
    : formatNumber(fault.delayed_steps || null);
}

function findCostliestFault() {
  const [fault] = data.faults;
  if (!fault || fault.failed_steps + fault.delayed_steps === 0) {
    return null;
  }
  return [
    `Costliest fault: ${fault.description}, from ${formatTime(fault.start_ns)}.`,
    fault.failed_steps > 0
      ? `It made ${formatCount(fault.failed_steps, "step")} fail.`
      : `It added ${formatTime(fault.ideal_cost_ns + fault.repair_cost_ns)} to ` +
        `${formatCount(fault.delayed_steps, "step")}.`,
  ];
}

function showFaults() {
  if (data.faults.length === 0) {
    document.getElementById("faults").parentElement.remove();
    return;
  }
  const repair = data.loss_repair_ns;
  setContent(
    "faults",
    createTable(
      data.faults,
      [
        ["Fault", (fault) => `${fault.index}: ${fault.description}`, true],
        ["From", (fault) => formatTime(fault.start_ns)],
        ["Until", (fault) => formatTime(fault.end_ns)],
        ["In steps", formatFaultSteps],
        ["Ideal cost", (fault) => formatTime(fault.ideal_cost_ns)],
        ["Repair cost", (fault) => formatTime(fault.repair_cost_ns)],
        ["Lost packets", (fault) => formatNumber(fault.lost_packets)],
        ["Recovery", (fault) => formatTime(fault.recovery_ns)],
        ["Worst NIC", (fault) => fault.worst_nic ?? ABSENT],
        ["Lowest pace", (fault) => formatNumber(fault.pace?.score ?? null, 2)],
        ["In use again after", (fault) => formatTime(fault.reuse_ns)],
      ],
    ),
    describeOmission(data.faults.length, setup.fault_count, "faults that cost most"),
    createNote(
      "The costliest first. The ideal cost is what a fault adds to the steps' ideal times. The " +
        "repair cost is their further wait for a last packet that it destroyed. Indirect " +
        "effects are in neither; spray run --control measures the whole cost.",
    ),
    repair.count === 0
      ? ""
      : createNote(
          "From a loss to the placement of its bytes: " +
            `p50 ${formatTime(repair.p50)}, p99 ${formatTime(repair.p99)}, maximum ${formatTime(repair.max)}.`,
        ),
  );
}

showHeader();
if (slowestStep) {
  showFigures();
  showFindings();
  showPromises();
  showJobs();
  showCriticalPath();
  showStepDetails();
  showTimeCharts();
  showWrites();
  showMaps();
  showLinks();
  showSuspects();
  showLossyLinks();
  showCounters();
  showTraffic();
  showFaults();
} else {
  document.querySelectorAll("section").forEach((section) => section.remove());
}
