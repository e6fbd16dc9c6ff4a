// The sentences that explain a run. They read the data that sections.js loads.

// A receiver is hot if it takes this many times the mean of all receivers.
const HOT_RECEIVER_RATIO = 1.25;
const MAX_SUSPECT_FINDING_COUNT = 3;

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

function describeSuspectEvidence(suspect) {
  const {lost_packets: lost, late_packets: late, data_packets: total} = suspect;
  const observations = [
    lost > 0 &&
      formatCount(lost, "lost packet") +
        (suspect.symptom === "lossy" ? ` (${formatShare(lost, Math.max(total, lost))})` : ""),
    late > 0 &&
      `${formatCount(late, "packet")} late by ${formatTime(suspect.excess_delay_ns)} on average`,
    suspect.port_events > 0 && formatCount(suspect.port_events, "port event"),
  ];
  const observed = observations.filter(Boolean).join(" and ") || "lost or late control packets";
  const doubt =
    suspect.candidates > 1
      ? "The evidence does not decide between these candidates."
      : "The evidence does not exclude another cause.";
  return (
    `${formatCount(suspect.observers, "NIC")} observed ${observed}.` +
    (suspect.status === "confirmed" ? "" : ` ${doubt}`)
  );
}

function findSuspects() {
  const {count, worst} = data.suspects;
  const findings = worst
    .slice(0, MAX_SUSPECT_FINDING_COUNT)
    .map((suspect) => [
      `${suspect.symptom[0].toUpperCase()}${suspect.symptom.slice(1)} ${suspect.name}.`,
      `${suspect.status === "confirmed" ? "Confirmed" : "Candidate"}: ${describeSuspectEvidence(suspect)}`,
    ]);
  if (count > findings.length) {
    findings.at(-1)[1] += ` The table has ${formatCount(count - findings.length, "more suspect")}.`;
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
    findCostliestFault(),
    ...findJobs(),
    findBottleneck(),
    ...findCriticalPath(),
    findSlowBlock(),
    findLastWrite(),
    ...findSuspects(),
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
