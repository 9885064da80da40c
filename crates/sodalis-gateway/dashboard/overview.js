// The state of the consortium: alerts, headline figures, latency, contributors and trends.

import { createBarChart, createSparkline } from "./charts.js";
import {
  createElement, createNote, createTable, createTag, formatCount, formatSeconds, formatTime, setContent,
} from "./dom.js";

/** @import { Activity, Epoch, Status } from "./api.js" */

const MAX_TREND_COUNT = 8;
const MAX_PORT_COUNT = 12;

/** @type {number | undefined} */
let renderedEpoch;

/**
 * @param {Status} status
 * @param {(epoch: number) => void} selectEpoch
 */
export function renderOverview(status, selectEpoch) {
  const newest = status.epochs.at(-1);
  setContent("member", status.member);
  setContent("time", formatTime(status.time));
  setContent("groups", ...Object.entries(status.groups).map(([name, group]) => group.is_reachable
    ? createTag(`group ${name}: ${group.live_node_count} nodes`, "good")
    : createTag(`group ${name}: unreachable`, "bad")));
  setContent("alerts", ...listAlerts(status).map((text) => createElement("p", "bad", text)));
  renderFigures(status, newest);
  // Replacing a chart would close its tooltip.
  if (newest && newest.epoch === renderedEpoch) {
    return;
  }
  renderedEpoch = newest?.epoch;
  renderLatencies(status.epochs, selectEpoch);
  renderContributors(status.members, newest);
  renderActivity(status.activity);
  const published = status.epochs.filter((epoch) => epoch.status === "published");
  renderTrends("services", published.map((epoch) => epoch.services));
  renderTrends("vectors", published.map((epoch) => epoch.vectors));
}

/** @param {Status} status */
function listAlerts(status) {
  const unreachable = Object.entries(status.groups).filter(([, group]) => !group.is_reachable);
  const ownPrefixes = status.own_sources.map((source) => `${source.prefix} (${source.kinds.join(", ")})`);
  const alerts = unreachable.map(([name, group]) => `Group ${name} is unreachable: ${group.error ?? "no answer yet"}`);
  if (status.alarm_epochs.length > 0) {
    const epochs = status.alarm_epochs.join(", ");
    alerts.push(`The ledger contradicts this member's receipts in epochs ${epochs}. /v1/alarms has the evidence.`);
  }
  if (ownPrefixes.length > 0) {
    alerts.push(`Other members report this member's own prefixes: ${ownPrefixes.join(", ")}`);
  }
  return alerts;
}

/**
 * @param {Status} status
 * @param {Epoch | undefined} newest
 */
function renderFigures({ blocklist, members, time, epoch_seconds }, newest) {
  /** @type {(label: string, value: string, detail: string, className?: string) => Node} */
  const createFigure = (label, value, detail, className = "") =>
    createElement("div", "card", createNote(label), createElement("strong", className, value), createNote(detail));
  if (!newest) {
    setContent("figures", createFigure("Newest epoch", "none yet", "No verified result has arrived."));
    return;
  }
  const ageSeconds = Math.max(0, Math.round((Date.parse(time) - Date.parse(newest.start)) / 1000 - epoch_seconds));
  const epochDetail = `${newest.reason ? `${newest.reason}, ` : ""}closed ${formatCount(ageSeconds)} s ago`;
  const latency = newest.latency_ms === null ? "unknown" : formatSeconds(newest.latency_ms);
  const isPublished = newest.status === "published";
  const hosts = `${formatCount(newest.host_count)} hosts${newest.truncated ? ", detail truncated" : ""}`;
  const mode = `${blocklist?.enforce ? "enforced" : "dry run"}${blocklist?.stale ? ", stale" : ""}`;
  setContent(
    "figures",
    createFigure(`Epoch ${newest.epoch}`, newest.status, epochDetail, newest.status),
    createFigure("Latency", latency, "close to verified result"),
    createFigure("Contributors", `${newest.contributors.length} of ${members.length}`, "members"),
    createFigure("Sources", isPublished ? formatCount(newest.source_count) : "unknown", isPublished ? hosts : ""),
    createFigure("Blocklist", blocklist ? formatCount(blocklist.entry_count) : "loading", mode),
  );
}

/**
 * @param {Epoch[]} epochs
 * @param {(epoch: number) => void} selectEpoch
 */
function renderLatencies(epochs, selectEpoch) {
  const latencies = epochs.flatMap((epoch) => epoch.latency_ms ?? []).sort((first, second) => first - second);
  const maximum = latencies.at(-1) ?? 0;
  const chart = createBarChart(epochs.map(({ epoch, start, status, latency_ms }) => ({
    fraction: (latency_ms ?? 0) / Math.max(maximum, 1),
    className: status,
    label: `${epoch} at ${formatTime(start)}: ${status}${latency_ms === null ? "" : `, ${formatSeconds(latency_ms)}`}`,
    onSelect: () => selectEpoch(epoch),
  })));
  const median = latencies[Math.floor(latencies.length / 2)];
  const summary = median === undefined ? "" : `median ${formatSeconds(median)}, maximum ${formatSeconds(maximum)}`;
  const unpublishedCount = epochs.filter((epoch) => epoch.status !== "published").length;
  const counts = `${epochs.length} epochs, ${unpublishedCount} failed or withheld`;
  setContent("latency", chart, createElement("div", "axis", createNote(counts), createNote(summary)));
}

/**
 * @param {string[]} members
 * @param {Epoch | undefined} newest
 */
function renderContributors(members, newest) {
  if (!newest || newest.status === "failed") {
    setContent("contributors", createNote("The newest epoch has no contributor list."));
    return;
  }
  const contributors = new Set(newest.contributors);
  setContent("contributors", ...members.map((name) =>
    contributors.has(name) ? createTag(name, "good") : createTag(`${name} absent`, "warning")));
}

/** @param {Activity} activity */
function renderActivity({ floods, spoofed_floods, probed_ports }) {
  const tags = [
    ...floods.map((flood) => createTag(`${flood.vector} flood, ${formatCount(flood.min_packets_per_second)}+ pps`, "bad")),
    ...spoofed_floods.map((vector) => createTag(`spoofed ${vector} flood`, "bad")),
    ...probed_ports.slice(0, MAX_PORT_COUNT).map((port) => createTag(port)),
  ];
  if (probed_ports.length > MAX_PORT_COUNT) {
    tags.push(createTag(`${formatCount(probed_ports.length - MAX_PORT_COUNT)} more probed ports`));
  }
  setContent("activity", ...(tags.length > 0 ? tags : [createNote("None.")]));
}

/**
 * @param {string} id
 * @param {Record<string, number>[]} countsByEpoch
 */
function renderTrends(id, countsByEpoch) {
  const trends = [...new Set(countsByEpoch.flatMap(Object.keys))].map((name) => {
    const values = countsByEpoch.map((counts) => counts[name] ?? 0);
    return { name, values, newest: values.at(-1) ?? 0, peak: Math.max(...values) };
  });
  trends.sort((first, second) => second.newest - first.newest || second.peak - first.peak);
  setContent(id, createTable(trends.slice(0, MAX_TREND_COUNT), [
    ["Name", "", (trend) => trend.name],
    ["Trend", "", (trend) => createSparkline(trend.values)],
    ["Now", "number", (trend) => formatCount(trend.newest)],
    ["Peak", "number", (trend) => formatCount(trend.peak)],
  ], "None in recent epochs."));
}
