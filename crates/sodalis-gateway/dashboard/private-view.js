// What only this member knows. None of it needs the consortium.

import { createElement, createNote, createTable, createTag, formatCount, formatTime, setContent } from "./dom.js";

/** @import { Status } from "./api.js" */

const MAX_ROW_COUNT = 50;
const SILENCE_MS = 60_000;

/** @param {Status} status */
export function renderPrivateView(status) {
  renderExporters(status);
  const floods = status.intake.evidence.flooded_destinations;
  setContent("floods", createTable(floods.slice(0, MAX_ROW_COUNT), [
    ["Destination", "address", (flood) => flood.prefix],
    ["Vector", "", (flood) => flood.vector],
    ["Packets/s", "number", (flood) => formatCount(flood.packets_per_second)],
  ], "None in the last epoch."));
  renderBlocklist(status);
}

/** @param {Status} status */
function renderExporters({ intake, time, detection_warnings }) {
  const exporters = intake.collectors.flatMap((collector) =>
    collector.health.listeners.flatMap((listener) => listener.exporters).map((exporter) => ({
      ...exporter,
      collector: collector.name,
      silentMs: Math.max(collector.silent_millis, Date.parse(time) - exporter.last_arrival_unix_millis),
    })));
  // The limit on rows must not hide a silent exporter.
  exporters.sort((first, second) => Number(second.silentMs > SILENCE_MS) - Number(first.silentMs > SILENCE_MS));
  const table = createTable(exporters.slice(0, MAX_ROW_COUNT), [
    ["Exporter", "address", (exporter) => exporter.address],
    ["Collector", "", (exporter) => exporter.collector],
    ["State", "", ({ silentMs }) => silentMs > SILENCE_MS
      ? createTag(`silent for ${formatCount(Math.round(silentMs / 1000))} s`, "bad")
      : createTag("sending", "good")],
    ["Sampling", "number", ({ sampling_interval }) => sampling_interval ? `1:${sampling_interval}` : "unknown"],
    ["Records", "number", (exporter) => formatCount(exporter.counters.records)],
    ["Gaps", "number", (exporter) => formatCount(exporter.counters.sequence_gaps)],
  ], "No exporter has sent flows.");
  const warnings = intake.collectors.flatMap(({ name, warnings }) => warnings.map((text) => `${name}: ${text}`));
  const shownWarnings = [...detection_warnings, ...warnings].slice(0, MAX_ROW_COUNT);
  setContent("exporters", table, ...shownWarnings.map((text) => createElement("p", "note warning", text)));
}

/** @param {Status} status */
function renderBlocklist({ blocklist, blocklist_impact: impact, blocklist_outputs }) {
  if (!blocklist) {
    setContent("blocklist", createNote("The gateway is reading its ledger."));
    return;
  }
  const impactLabel = blocklist.enforce ? "From blocked sources" : "Would drop";
  /** @type {[string, string][]} */
  const figures = [
    ["Listed", formatCount(blocklist.entry_count)],
    ["Released but protected", formatCount(blocklist.protected_count)],
    ["Over the size limit", formatCount(blocklist.omitted_count)],
    [`${impactLabel}, packets`, formatShare(impact.blocked_packets, impact.packets)],
    [`${impactLabel}, bytes`, formatShare(impact.blocked_bytes, impact.bytes)],
  ];
  const table = createTable(figures, [
    [blocklist.enforce ? "Enforced" : "Dry run: nothing is dropped", "", ([label]) => label],
    ["", "number", ([, value]) => value],
  ], "");
  const outputs = blocklist_outputs.map(({ path, updated, error }) => error
    ? createElement("p", "note bad", `${path}: ${error}`)
    : createNote(`${path}: ${updated ? `updated at ${formatTime(updated)}` : "not written yet"}`));
  setContent("blocklist", table, createNote(`Shares of all own traffic in the last ${impact.seconds} s.`), ...outputs);
}

/**
 * @param {number} part
 * @param {number} total
 */
function formatShare(part, total) {
  if (total === 0) {
    return "no traffic";
  }
  const percentage = (100 * part / total).toLocaleString("en-US", { maximumSignificantDigits: 2 });
  return `${part.toLocaleString("en-US", { notation: "compact" })} (${percentage}%)`;
}
