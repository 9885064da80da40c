// When entries joined and left the blocklist, and when there were floods.

import { Resource } from "./api.js";
import { createTimeChart } from "./charts.js";
import { createElement, createNote, createPlaceholder, hasSelection, setContent } from "./dom.js";
import { formatCompactCount, formatCount, formatTime } from "./format.js";
import { createAddressLink, renderChoice } from "./view.js";

/** @import { ChangeGroup, Timeline } from "./types.js" */

const PERIODS = {
  "15 minutes": "seconds=900&step_seconds=10",
  "1 hour": "seconds=3600&step_seconds=60",
  "24 hours": "seconds=86400&step_seconds=900",
};
const MAX_LANE_COUNT = 12;
/** @type {Record<string, [text: string, className: string]>} */
const CHANGE_NAMES = {
  source_listed: ["Listed", "published"],
  source_changed: ["Action changed", "published"],
  source_expired: ["Removed", "removed"],
  flood_started: ["Several members flooded", "warning"],
  flood_ended: ["Shared flood ended", "good"],
  own_flood_started: ["This member flooded", "bad"],
  own_flood_ended: ["Own flood ended", "good"],
  own_source_listed: ["Own host reported", "warning"],
};

export class TimelinePanel {
  /** @type {Resource<Timeline>} */
  #timeline;

  /** @param {() => void} onChange */
  constructor(onChange) {
    this.#timeline = new Resource(onChange);
  }

  /** @param {string} version Changes whenever there may be new events. */
  renderStatus(version) {
    const timeline = this.#timeline.requestState(`v1/timeline?${renderChoice("period", PERIODS)}`, version);
    if (!timeline || timeline instanceof Error) {
      setContent("timeline", createPlaceholder(timeline));
      setContent("changes", createNote("Unknown."));
      return;
    }
    setContent("timeline", ...createChart(timeline));
    if (!hasSelection("changes")) {
      const rows = timeline.changes.map(createChangeRow);
      setContent("changes", ...(rows.length > 0 ? rows : [createNote("None in this period.")]));
    }
  }
}

/** @param {Timeline} timeline */
function createChart({ step_seconds, intervals, floods }) {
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
    const spans = laneFloods.map(({ start, end }) => ({
      startMs: Date.parse(start),
      endMs: end ? Date.parse(end) : period.endMs,
      label: `${name}, from ${formatTime(start)} ${end ? `to ${formatTime(end)}` : "until now"}`,
    }));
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
function createChangeRow({ time, type, count, examples }) {
  const [text, className] = CHANGE_NAMES[type] ?? [type, ""];
  const subjects = examples.flatMap(({ prefix, vector }, index) => [
    index > 0 ? ", " : "",
    prefix && !vector ? createAddressLink(prefix) : [prefix ?? [], vector ?? []].flat().join(" "),
  ]);
  const omitted = count > examples.length ? ` and ${formatCount(count - examples.length)} more` : "";
  return createElement("p", { "data-key": `${time} ${type}` }, createElement("time", "", time.slice(11, 19)), " ",
    createElement("span", "", createElement("b", className, text), " ", ...subjects, omitted));
}
