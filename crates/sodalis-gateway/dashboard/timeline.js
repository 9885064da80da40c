// When entries joined and left the blocklist, and when there were floods.

import { Resource } from "./api.js";
import { createTimeChart } from "./charts.js";
import { createElement, createNote, createPlaceholder, hasSelection, setContent } from "./dom.js";
import { formatCompactCount, formatCount, formatTime } from "./format.js";
import { hasCurrentFindings } from "./results.js";
import { createAddressLink, createViewUrl, readViewNumber, renderChoice } from "./view.js";

/** @import { ChangeGroup, Status, Timeline } from "./types.js" */

const PERIODS = {
  "15 minutes": "seconds=900&step_seconds=10",
  "1 hour": "seconds=3600&step_seconds=60",
  "24 hours": "seconds=86400&step_seconds=900",
};
const MAX_LANE_COUNT = 12;
const [DEFAULT_CHANGE_COUNT, MAX_CHANGE_COUNT] = [50, 10_000];
/** @type {Record<string, [text: string, className: string]>} */
const CHANGE_NAMES = {
  source_listed: ["Listed", "published"],
  source_changed: ["Action changed", "published"],
  source_expired: ["Removed", "removed"],
  flood_started: ["Several members flooded", "warning"],
  flood_ended: ["Shared flood ended", "good"],
  own_flood_started: ["This member flooded", "bad"],
  own_flood_ended: ["Own flood ended", "good"],
  flows_stopped: ["Flow records stopped during a flood", "warning"],
  own_source_listed: ["Own host reported", "warning"],
};

export class TimelinePanel {
  /** @type {Resource<Timeline>} */
  #timeline;

  /** @param {() => void} onChange */
  constructor(onChange) {
    this.#timeline = new Resource(onChange);
  }

  /**
   * @param {Status} status
   * @param {string} version Changes whenever there may be new events.
   */
  renderStatus(status, version) {
    const period = renderChoice("period", PERIODS, { max_changes: "" });
    const maxCount = Math.min(readViewNumber("max_changes") || DEFAULT_CHANGE_COUNT, MAX_CHANGE_COUNT);
    const timeline = this.#timeline.requestState(`v1/timeline?${period}&max_changes=${maxCount}`, version, period);
    if (!timeline || timeline instanceof Error) {
      setContent("timeline", createPlaceholder(timeline));
      setContent("changes", createNote("Unknown."));
      return;
    }
    setContent("timeline", ...createChart(timeline, status));
    if (!hasSelection("changes")) {
      const rows = timeline.changes.map(createChangeRow);
      setContent("changes", ...(rows.length > 0 ? rows : [createNote("None in this period.")]),
        ...createOmissionNote(timeline, maxCount));
    }
  }
}

/**
 * @param {Timeline} timeline
 * @param {number} maxCount
 */
function createOmissionNote({ omitted_change_count }, maxCount) {
  const href = createViewUrl({ max_changes: Math.min(4 * maxCount, MAX_CHANGE_COUNT) });
  const more = maxCount < MAX_CHANGE_COUNT ? createElement("a", { href }, "Show more") : "/v1/events has all of them.";
  const text = `${formatCount(omitted_change_count)} earlier rows of this period are not shown. `;
  return omitted_change_count > 0 ? [createElement("div", "note", text, more)] : [];
}

/**
 * Returns the end of a flood's span, and the end of its label.
 * @param {Timeline["floods"][number]} flood
 * @param {Status} status
 * @param {number} nowMs
 */
function describeEnd({ is_own, start, end, flows_stopped }, status, nowMs) {
  if (end) {
    const cause = flows_stopped ? ", when the flow records stopped" : "";
    return { endMs: Date.parse(end), text: `to ${formatTime(end)}${cause}` };
  }
  if (is_own || hasCurrentFindings(status)) {
    return { endMs: nowMs, text: "until now" };
  }
  const published = status.epochs.findLast((epoch) => epoch.status === "published");
  const endMs = Math.max(Date.parse(start), published ? Date.parse(published.start) + 1000 * status.epoch_seconds : 0);
  return { endMs, text: `to at least ${formatTime(new Date(endMs).toISOString())}, and unknown since then` };
}

/**
 * @param {Timeline} timeline
 * @param {Status} status
 */
function createChart({ step_seconds, intervals, floods }, status) {
  const stepMs = 1000 * step_seconds;
  const startMs = Date.parse(intervals[0]?.start ?? "");
  const period = { startMs, endMs: startMs + intervals.length * stepMs };
  const bars = intervals.flatMap(({ start, listed_count, removed_count }) => {
    const label = `${formatTime(start)}: ${formatCount(listed_count)} listed, ${formatCount(removed_count)} removed`;
    const bar = { startMs: Date.parse(start), endMs: Date.parse(start) + stepMs, label };
    return [
      { ...bar, value: listed_count, className: "published" },
      { ...bar, value: -removed_count, className: "removed" },
    ];
  }).filter(({ value }) => value !== 0);
  const getLaneName = (/** @type {Timeline["floods"][number]} */ { is_own, vector }) =>
    `${is_own ? "This member" : "Several members"}: ${vector}`;
  const ongoingFirst = floods.toReversed().sort((first, second) => Number(!second.end) - Number(!first.end));
  const names = [...new Set(ongoingFirst.map(getLaneName))];
  const sortedNames = names.slice(0, MAX_LANE_COUNT).sort();
  const isOwn = (/** @type {string} */ name) => name.startsWith("This");
  const lanes = [...sortedNames.filter(isOwn), ...sortedNames.filter((name) => !isOwn(name))].map((name) => {
    const laneFloods = floods.filter((flood) => getLaneName(flood) === name);
    const spans = laneFloods.map((flood) => {
      const { endMs, text } = describeEnd(flood, status, period.endMs);
      return { startMs: Date.parse(flood.start), endMs, label: `${name}, from ${formatTime(flood.start)} ${text}` };
    });
    return { name, className: isOwn(name) ? "bad" : "warning", spans };
  });
  const sumCounts = (/** @type {"listed_count" | "removed_count"} */ name) =>
    formatCount(intervals.reduce((sum, interval) => sum + interval[name], 0));
  const title = "New and removed blocklist entries, and floods";
  const omitted = names.length > lanes.length ? `; ${names.length - lanes.length} rows are not shown` : "";
  const floodCount = `${formatCount(floods.length)} ${floods.length === 1 ? "flood" : "floods"}`;
  return [
    createTimeChart({ title, period, bars, formatValue: formatCompactCount, lanes }),
    createElement("p", "note legend",
      createElement("span", "published", `${sumCounts("listed_count")} new entries`), " ",
      createElement("span", "removed", `${sumCounts("removed_count")} removed`), " ",
      createElement("span", "warning", floodCount + omitted)),
  ];
}

/** @param {ChangeGroup} change */
function createChangeRow({ time, type, flows_stopped, count, examples }) {
  const [text, className] = CHANGE_NAMES[flows_stopped ? "flows_stopped" : type] ?? [type, ""];
  const subjects = examples.flatMap(({ prefix, vector }, index) => [
    index > 0 ? ", " : "",
    prefix && !vector ? createAddressLink(prefix) : [prefix ?? [], vector ?? []].flat().join(" "),
  ]);
  const omitted = count > examples.length ? ` and ${formatCount(count - examples.length)} more` : "";
  return createElement("p", { "data-key": `${time} ${type}` }, createElement("time", "", time.slice(11, 19)), " ",
    createElement("span", "", createElement("b", className, text), " ", ...subjects, omitted));
}
