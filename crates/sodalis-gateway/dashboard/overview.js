// The state of the consortium: headline figures, latency and trends.

import { createSparkline, createTimeChart } from "./charts.js";
import { createElement, createNote, createTable, setContent } from "./dom.js";
import { formatCount, formatPercentage, formatSeconds, formatTime } from "./format.js";
import { createGroupTags } from "./groups.js";
import { describeEnforcement, isUnknown } from "./private-view.js";
import { computeAgeSeconds, isNextResultOverdue } from "./results.js";
import { createViewUrl, readViewNumber } from "./view.js";

/** @import { Epoch, Status } from "./types.js" */

const MAX_TREND_COUNT = 9;
/** A short history leaves the left of the latency chart empty, instead of widening its bars. */
const MIN_BAR_COUNT = 30;

/** @param {Status} status */
export function renderOverview(status) {
  setContent("member", status.member);
  setContent("time", formatTime(status.time));
  setContent("groups", ...createGroupTags(status));
  setContent("figures", ...createEpochFigures(status), ...createBlocklistFigures(status));
  renderLatencies(status);
  const published = status.epochs.filter((epoch) => epoch.status === "published");
  renderTrends("services", published);
  renderTrends("vectors", published);
}

/** @type {(label: string, value: string, detail?: string, className?: string) => Node} */
const createFigure = (label, value, detail = "", className = "") =>
  createElement("div", "card", createNote(label), createElement("strong", className, value), createNote(detail));

/** @param {Status} status */
function createEpochFigures(status) {
  const newest = status.epochs.at(-1);
  if (!newest) {
    return [createFigure("Newest epoch", "none yet")];
  }
  const age = `closed ${formatCount(computeAgeSeconds(status, newest))} s ago`;
  const latency = newest.latency_ms === null ? "unknown" : formatSeconds(newest.latency_ms);
  const gaps = [
    { count: newest.partial_contributors.length, label: "partial" },
    { count: newest.window_gap_contributors.length, label: "with a window gap (recently lacked records)" },
  ].filter(({ count }) => count > 0).map(({ count, label }) => `${count} of them ${label}`);
  const contributors = `${newest.contributors.length} of ${status.members.length}`;
  const hosts = `${formatCount(newest.host_count)} hosts${newest.truncated ? ", detail truncated" : ""}`;
  return [
    createFigure(`Epoch ${newest.epoch}`, newest.status, age, isNextResultOverdue(status, newest) ? "bad" : newest.status),
    createFigure("Latency", latency, "close to verified result"),
    newest.status === "failed"
      ? createFigure("Contributors", "unknown")
      : createFigure("Contributors", contributors, gaps.join(", ") || "members"),
    newest.status === "published"
      ? createFigure("Sources", formatCount(newest.source_count), hosts)
      : createFigure("Sources", "unknown"),
  ];
}

/** @param {Status} status */
function createBlocklistFigures(status) {
  const { blocklist, blocklist_value: { entry_count, unreported_count } } = status;
  if (!blocklist || isUnknown(blocklist)) {
    return [createFigure("Blocklist", blocklist ? "unknown" : "loading")];
  }
  const isFailing = status.blocklist_outputs.some((output) => output.error);
  const mode = `${isFailing ? "an output is failing" : describeEnforcement(status)}${blocklist.stale ? ", stale" : ""}`;
  const share = entry_count > 0 ? `${formatPercentage(unreported_count, entry_count)} of the blocklist` : "";
  return [
    createFigure("Blocklist", formatCount(blocklist.entry_count), mode, isFailing ? "bad" : ""),
    createFigure("Reported only by others", formatCount(unreported_count), share),
  ];
}

/** @param {Status} status */
function renderLatencies({ epochs, epoch_seconds, time }) {
  const latencies = epochs.flatMap((epoch) => epoch.latency_ms ?? []).sort((first, second) => first - second);
  const maximum = latencies.at(-1) ?? 0;
  const epochMs = 1000 * epoch_seconds;
  const bars = epochs.map(({ epoch, start, status, latency_ms }) => ({
    startMs: Date.parse(start),
    endMs: Date.parse(start) + epochMs,
    value: (latency_ms ?? 0) / 1000,
    className: epoch === readViewNumber("epoch") ? `${status} selected` : status,
    label: `${epoch} at ${formatTime(start)}: ${status}${latency_ms === null ? "" : `, ${formatSeconds(latency_ms)}`}`,
    href: createViewUrl({ epoch, list: "" }),
  }));
  const endMs = bars.at(-1)?.endMs ?? Date.parse(time);
  const period = { startMs: Math.min(bars[0]?.startMs ?? endMs, endMs - MIN_BAR_COUNT * epochMs), endMs };
  const chart = createTimeChart({ title: "Latency", period, bars, formatValue: (seconds) => `${formatCount(seconds)} s` });
  const median = latencies[Math.floor(latencies.length / 2)];
  const summary = median === undefined ? "" : `median ${formatSeconds(median)}, maximum ${formatSeconds(maximum)}`;
  const unpublishedCount = epochs.filter((epoch) => epoch.status !== "published").length;
  const counts = `${epochs.length} epochs, ${unpublishedCount} failed or withheld`;
  setContent("latency", chart, createElement("div", "axis", createNote(counts), createNote(summary)));
}

/**
 * @param {"services" | "vectors"} id
 * @param {Epoch[]} epochs
 */
function renderTrends(id, epochs) {
  const countsByEpoch = epochs.map((epoch) => epoch[id]);
  const [startTime, endTime] = [epochs[0], epochs.at(-1)].map((epoch) => epoch?.start.slice(11, 16));
  const trends = [...new Set(countsByEpoch.flatMap(Object.keys))].map((name) => {
    const values = countsByEpoch.map((counts) => counts[name] ?? 0);
    return { name, values, newest: values.at(-1) ?? 0, peak: Math.max(...values) };
  });
  trends.sort((first, second) => second.newest - first.newest || second.peak - first.peak);
  setContent(id, createTable(trends.slice(0, MAX_TREND_COUNT), [
    ["Name", "", (trend) => trend.name],
    [`${startTime} to ${endTime} UTC`, "", (trend) => createSparkline(trend.values)],
    ["Last", "number", (trend) => formatCount(trend.newest)],
    ["Peak", "number", (trend) => formatCount(trend.peak)],
  ], countsByEpoch.length > 0 ? "None in recent published epochs." : "Unknown: no recent epoch is published."));
}
