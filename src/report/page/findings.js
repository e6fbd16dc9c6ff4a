// The sentences that explain a run. They read the data that sections.js loads.

// A receiver is hot if it takes this many times the mean of all receivers.
const HOT_RECEIVER_RATIO = 1.25;
const MAX_LOSS_FINDING_COUNT = 3;

// Each finding is [title, text], or null if the run has no evidence for it.
function findErrors() {
  const errors = Object.entries(data.writes.errors).filter(([, count]) => count > 0);
  return errors.length === 0
    ? null
    : [
        `${formatCount(data.writes.failed, "write")} failed.`,
        `${errors.map(([name, count]) => `${formatNumber(count)} ${name}`).join(", ")}.`,
      ];
}

function findBottleneck() {
  const {
    bottleneck,
    ideal_ns: ideal,
    fault_free_ideal_ns: faultFree,
    slowest_ns: slowest,
  } = slowestStep;
  if (slowestStep.slowdown === null) {
    return null;
  }
  const faultText =
    ideal > faultFree ? `, faults add ${formatTime(ideal - faultFree)}` : "";
  return [
    `Bottleneck: ${bottleneck.description}.`,
    `The load needs ${formatTime(faultFree)}${faultText}, and the step took ` +
      `${formatTime(Math.abs(slowest - ideal))} ${slowest >= ideal ? "more" : "less"}.`,
  ];
}

function findLastWrite() {
  const write = data.last_writes[0];
  return (
    write && [
      `${write.cause === "error" ? "Failed write" : "Last write"}: NIC ${write.src} to NIC ${write.dst}.`,
      write.explanation,
    ]
  );
}

function describeLossExtent(group) {
  if (group.links > 1) {
    return `${formatNumber(group.links)} of its links lost some.`;
  }
  return group.retirements === 0
    ? "No NIC retired it."
    : `NICs first retired it at ${formatTime(group.first_retirement_ns)}.`;
}

function findLossyLinks() {
  const {count, largest} = data.lossy_links;
  const findings = largest
    .slice(0, MAX_LOSS_FINDING_COUNT)
    .map((group) => [
      `Lossy ${group.name}.`,
      `It lost ${formatCount(group.lost_packets, "data packet")}, ` +
        `${formatShare(group.lost_packets, packets.dropped_by_faults)} of all losses on links. ` +
        describeLossExtent(group),
    ]);
  if (count > findings.length) {
    findings.at(-1)[1] += ` ${formatCount(count - findings.length, "other location")} lost fewer.`;
  }
  return findings;
}

function findHotReceiver(step) {
  const [receiver] = step.receivers;
  if (!receiver || (step.receiver_count > 1 && getLoadRatio(step, receiver) < HOT_RECEIVER_RATIO)) {
    return null;
  }
  const load =
    step.receiver_count === 1
      ? "all of the traffic"
      : `${formatNumber(getLoadRatio(step, receiver), 2)} times the mean`;
  return [
    `Hot receiver${data.finished_step_count > 1 ? ` in step ${step.step}` : ""}: ` +
      `NIC ${receiver.nic} (host ${getHost(receiver.nic)}, leaf ${receiver.leaf}).`,
    `It took ${formatSize(receiver.bytes)}, ${load}, until ${formatTime(receiver.last_placement_ns)}.`,
  ];
}

function findCongestion() {
  const counts = Object.values(data.tiers).map((tier) => tier.trimmed + tier.dropped);
  const total = counts.reduce((sum, count) => sum + count);
  const largest = Math.max(...counts);
  return total === 0
    ? null
    : [
        `Full queues: ${TIER_NAMES[counts.indexOf(largest)]}.`,
        `They had ${formatShare(largest, total)} of the ${formatNumber(total)} data packets that ` +
          "were trimmed or dropped for lack of buffer.",
      ];
}

function showFindings() {
  const receiverSteps = data.step_details.length <= 2 ? data.step_details : [slowestStep];
  const findings = [
    findErrors(),
    findBottleneck(),
    ...findCriticalPath(),
    findSlowBlock(),
    findLastWrite(),
    ...findLossyLinks(),
    ...receiverSteps.map(findHotReceiver),
    findCongestion(),
  ];
  setContent(
    "findings",
    ...findings
      .filter(Boolean)
      .map(([title, text]) => createElement("li", createElement("strong", title), " ", text)),
  );
}
