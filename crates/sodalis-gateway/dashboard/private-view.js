// What only this member knows. None of it needs the consortium.

import { createElement, createNote, createTable, createTag, setContent } from "./dom.js";
import { formatBytes, formatCount, formatPercentage, formatQuantity, formatTime } from "./format.js";
import { hasCurrentFindings } from "./results.js";

/** @import { BlocklistSummary, Status } from "./types.js" */

const MAX_ROW_COUNT = 50;
const SILENCE_MS = 60_000;

/** @param {Status} status */
export function renderPrivateView(status) {
  renderExporters(status);
  renderFloods(status);
  renderBlocklist(status);
  renderSensitivity(status);
}

/**
 * Returns whether the detector has closed an epoch recently, and has flows in which to find a flood.
 * @param {Status} status
 */
export function hasFlows(status) {
  const { intake: { epoch }, epoch_seconds, time } = status;
  const isRecent = epoch !== null && Date.parse(time) - 1000 * epoch_seconds * (epoch + 2) < SILENCE_MS;
  return isRecent &&
    listExporters(status).some(({ isSilent, isIdle, counters }) => !isSilent && !isIdle && counters.records > 0);
}

/**
 * Returns why the gateway cannot tell whether the member is flooded, or `undefined` if it can.
 * @param {Status} status
 */
export function findDetectionGap(status) {
  if (!hasFlows(status)) {
    return "the gateway has no recent flow records";
  }
  return status.own_floods.is_known ? undefined : "the gateway has not yet seen enough flow records since its start";
}

/**
 * Returns whether several members have `vector` in the newest epoch. A flood's `shared` also covers earlier ones.
 * @param {Status} status
 * @param {string} vector
 */
export function isSharedNow(status, vector) {
  const { floods, spoofed_floods } = status.activity;
  return hasCurrentFindings(status) &&
    (spoofed_floods.includes(vector) || floods.some((flood) => flood.vector === vector));
}

/** @param {Status} status */
function renderFloods(status) {
  const { count, heaviest } = status.own_floods;
  const [gap, isCurrent] = [findDetectionGap(status), hasCurrentFindings(status)];
  const table = createTable(heaviest.slice(0, MAX_ROW_COUNT), [
    ["Destination", "address", (flood) => flood.destination],
    ["Vector", "", ({ vector, spoofed }) => spoofed ? `${vector}, spoofed` : vector],
    ["Packets", "number", (flood) => formatQuantity(flood.packets_per_second, "pps")],
    ["Bits", "number", (flood) => formatQuantity(flood.bits_per_second, "bit/s")],
    ["Since", "", (flood) => formatTime(flood.first_seen)],
    ["Also at others", "", ({ shared, vector }) =>
      isSharedNow(status, vector) ? "yes" : shared === null || !isCurrent ? "unknown" : shared ? "earlier" : "no"],
  ], gap ? `Unknown: ${gap}.` : "None now.");
  setContent("floods", table, createNote(count > MAX_ROW_COUNT ? `These are the heaviest of ${formatCount(count)}.` : ""));
}

/** @param {Status} status */
function renderSensitivity({ intake }) {
  const sensitivity = intake.evidence.scan_sensitivity;
  if (!sensitivity) {
    setContent("sensitivity", createNote("Unknown: no probe of unused IPv4 space has arrived."));
    return;
  }
  const { packets_per_second, slow_packets_per_second, unused_ipv4_addresses, sampling_interval } = sensitivity;
  const createRate = (/** @type {number} */ rate) => createElement("b", "", formatQuantity(rate, "pps"));
  const slowParts = slow_packets_per_second ? [", or from ", createRate(slow_packets_per_second), " as a slow scan"] : [];
  const sampling = sampling_interval < 1.5 ? "unsampled" : `sampled 1:${Math.round(sampling_interval)}`;
  setContent("sensitivity",
    createElement("p", "", "It reports a scanner of the whole IPv4 Internet from ", createRate(packets_per_second),
      ...slowParts, "."),
    createNote(`It monitors ${formatCount(unused_ipv4_addresses)} unused addresses, ${sampling}. `,
      "More addresses, or a feed without sampling, lower that rate."));
}

/**
 * Returns the exporters of all collectors, the silent ones first. An idle one sends only templates or counters.
 * @param {Status} status
 */
export function listExporters({ intake, time }) {
  const exporters = intake.collectors.flatMap((collector) =>
    collector.health.listeners.flatMap((listener) => listener.exporters).map((exporter) => {
      const silentMs = Math.max(collector.silent_millis, Date.parse(time) - exporter.last_arrival_unix_millis);
      const [idleMs, isSilent] = [silentMs + exporter.millis_without_records, silentMs > SILENCE_MS];
      const isIdle = !isSilent && exporter.millis_without_records > 0 && idleMs > SILENCE_MS;
      return { ...exporter, collector: collector.name, silentMs, idleMs, isSilent, isIdle };
    }));
  return exporters.sort((first, second) => Number(second.isSilent) - Number(first.isSilent) ||
    Number(second.isIdle) - Number(first.isIdle));
}

/**
 * Returns whether the list is empty for lack of results, and not because nothing is listed.
 * @param {BlocklistSummary} blocklist
 */
export function isUnknown({ stale, entry_count, protected_count }) {
  return stale && entry_count + protected_count === 0;
}

/** @param {Status} status */
export function describeEnforcement({ blocklist, blocklist_outputs }) {
  if (blocklist_outputs.some((output) => output.blocklist && output.blocklist.enforce !== blocklist?.enforce)) {
    return "enforced by some outputs";
  }
  return blocklist?.enforce ? "enforced" : "dry run";
}

/** @param {Status} status */
function renderExporters(status) {
  const { intake, detection_warnings } = status;
  const table = createTable(listExporters(status).slice(0, MAX_ROW_COUNT), [
    ["Exporter", "address", (exporter) => exporter.address],
    ["Collector", "", (exporter) => exporter.collector],
    ["State", "", ({ silentMs, idleMs, isSilent, isIdle }) => isSilent
      ? createTag(`silent for ${formatCount(Math.round(silentMs / 1000))} s`, "bad")
      : isIdle
        ? createTag(`no record for ${formatCount(Math.round(idleMs / 1000))} s`, "warning")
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
function renderBlocklist(status) {
  const { blocklist, blocklist_impact: impact, blocklist_value: value } = status;
  if (!blocklist) {
    setContent("blocklist", createNote("The gateway is reading its ledger."));
    return;
  }
  const impactLabel = blocklist.enforce ? "From blocked sources" : "Would drop";
  const lead = value.median_lead_seconds === null ? "" : ` (median ${formatCount(value.median_lead_seconds)} s)`;
  /** @type {[string, string][]} */
  const figures = [
    ["Listed", isUnknown(blocklist) ? "unknown" : formatCount(blocklist.entry_count)],
    ["Reported only by others", formatCount(value.unreported_count)],
    [`Listed before own report${lead}`, formatCount(value.listed_first_count)],
    ["Released but protected", formatCount(blocklist.protected_count)],
    ["Over the size limit", formatCount(blocklist.omitted_count)],
    [`${impactLabel}, packets`, formatShare(impact.blocked_packets, impact.packets, formatCount)],
    [`${impactLabel}, bytes`, formatShare(impact.blocked_bytes, impact.bytes, formatBytes)],
  ];
  const table = createTable(figures, [
    [`Mode: ${describeEnforcement(status)}`, "", ([label]) => label],
    ["", "number", ([, text]) => text],
  ], "");
  const outputs = status.blocklist_outputs.map(({ path, updated, blocklist: written, error }) => {
    const update = updated && written && `${formatCount(written.entry_count)} entries at ${formatTime(updated)}`;
    return createElement("p", error ? "note bad" : "note", `${path}: ${error ?? update ?? "not written yet"}`);
  });
  setContent("blocklist", table, createNote(`Shares of all own traffic in the last ${impact.seconds} s.`), ...outputs);
}

/**
 * @param {number} part
 * @param {number} total
 * @param {(value: number) => string} formatValue
 */
function formatShare(part, total, formatValue) {
  return total === 0 ? "no traffic" : `${formatValue(part)} (${formatPercentage(part, total)})`;
}
