// Number formats and DOM builders. Strings only ever become text nodes.

const ABSENT = "–";

function formatNumber(value, fractionDigits = 0) {
  return value === null
    ? ABSENT
    : value.toLocaleString("en-US", {
        minimumFractionDigits: fractionDigits,
        maximumFractionDigits: fractionDigits,
      });
}

function formatLargeNumber(value) {
  return value < 1e9
    ? formatNumber(value)
    : value.toLocaleString("en-US", {
        notation: "compact",
        compactDisplay: "long",
        maximumSignificantDigits: 4,
      });
}

function formatTime(nanoseconds) {
  if (nanoseconds === null) {
    return ABSENT;
  }
  const [divisor, unit] =
    nanoseconds >= 1e12 ? [1e9, "s"] : nanoseconds >= 1e8 ? [1e6, "ms"] : [1e3, "µs"];
  return `${formatNumber(nanoseconds / divisor, 1)} ${unit}`;
}

// The time of a step or block, or a statistic of such times. It is null if a failure leaves none.
function formatOutcomeTime(nanoseconds, hasFailure) {
  return nanoseconds === null && hasFailure ? "failed" : formatTime(nanoseconds);
}

// A step with a failed write has no time.
function getStepTime(step) {
  return step.failed_writes > 0 ? null : step.slowest_ns;
}

// `units` rise by a factor of `base`.
function formatQuantity(value, base, units) {
  const exponent = Math.max(
    0,
    units.findLastIndex((_, index) => value >= base ** index),
  );
  return `${Number((value / base ** exponent).toPrecision(4))} ${units[exponent]}`;
}

function formatSize(bytes) {
  return formatQuantity(bytes, 1024, ["B", "KiB", "MiB", "GiB", "TiB"]);
}

function formatRate(bitsPerSecond) {
  return formatQuantity(bitsPerSecond, 1000, ["b/s", "kb/s", "Mb/s", "Gb/s", "Tb/s", "Pb/s"]);
}

function formatShare(part, whole) {
  const percent = whole === 0 ? 0 : (100 * part) / whole;
  return percent > 0 && percent < 0.01 ? "under 0.01%" : `${Number(percent.toPrecision(3))}%`;
}

function formatCount(count, noun, plural = `${noun}s`) {
  return `${formatNumber(count)} ${count === 1 ? noun : plural}`;
}

// `descriptor` is a tag name and class names, such as "span.badge.held".
function createElement(descriptor, ...children) {
  const [tagName, ...classNames] = descriptor.split(".");
  const element = document.createElement(tagName);
  classNames.forEach((className) => element.classList.add(className));
  element.append(...children);
  return element;
}

function createNote(text) {
  return createElement("p.note", text);
}

function setContent(id, ...children) {
  document.getElementById(id).replaceChildren(...children);
}

// Each column is [heading, function from a row to its cell's content, whether it is text].
function createTable(rows, columns, emptyText) {
  if (rows.length === 0) {
    return createNote(emptyText);
  }
  const createRow = (tagName, getContent) =>
    createElement(
      "tr",
      ...columns.map((column) =>
        createElement(column[2] ? `${tagName}.text` : tagName, getContent(column)),
      ),
    );
  return createElement(
    "div.scroll",
    createElement(
      "table",
      createElement(
        "thead",
        createRow("th", ([heading]) => heading),
      ),
      createElement("tbody", ...rows.map((row) => createRow("td", (column) => column[1](row)))),
    ),
  );
}

// Calls `handleSelection` with the index of a label: now with `initialIndex`, then on each click.
function setSelector(id, labels, initialIndex, handleSelection) {
  const buttons = labels.map((label) => createElement("button", label));
  const selectIndex = (selectedIndex) => {
    buttons.forEach((button, index) =>
      button.setAttribute("aria-pressed", index === selectedIndex),
    );
    handleSelection(selectedIndex);
  };
  buttons.forEach((button, index) => button.addEventListener("click", () => selectIndex(index)));
  setContent(id, ...(labels.length > 1 ? buttons : []));
  selectIndex(initialIndex);
}
