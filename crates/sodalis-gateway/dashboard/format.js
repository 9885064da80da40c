// Numbers, times and evidence as text.

/** @import { Evidence } from "./types.js" */

/** @param {number} count */
export function formatCount(count) {
  return count.toLocaleString("en-US");
}

/** @param {number} level A lower bound, or 0 if too few members stated one. */
export function formatLevel(level) {
  return level === 0 ? "unknown" : `${formatCount(level)}+`;
}

/** @param {number} count */
export function formatCompactCount(count) {
  return count.toLocaleString("en-US", { notation: "compact", maximumSignificantDigits: count < 1 ? 2 : 3 });
}

/**
 * Returns `value` with three digits and an SI prefix.
 * @param {number} value
 * @param {string} unit
 */
export function formatQuantity(value, unit) {
  const prefixes = ["", "k", "M", "G", "T", "P"];
  const rounded = Number(value.toPrecision(3));
  const exponent = Math.min(Math.floor(Math.log10(Math.max(rounded, 1)) / 3), prefixes.length - 1);
  return `${formatCount(rounded / 1000 ** exponent)} ${prefixes[exponent]}${unit}`;
}

/** @param {number} byteCount */
export function formatBytes(byteCount) {
  return formatQuantity(byteCount, "B");
}

/** @param {{packets_per_second: number, bits_per_second: number}} rates */
export function formatRates({ packets_per_second, bits_per_second }) {
  return `${formatQuantity(packets_per_second, "pps")} and ${formatQuantity(bits_per_second, "bit/s")}`;
}

/**
 * @param {number} part
 * @param {number} total Not 0.
 */
export function formatPercentage(part, total) {
  return (part / total).toLocaleString("en-US", { style: "percent", maximumSignificantDigits: 2 });
}

/** @param {number} milliseconds */
export function formatSeconds(milliseconds) {
  return `${(milliseconds / 1000).toFixed(2)} s`;
}

/** @param {string} timestamp RFC 3339, in UTC. */
export function formatTime(timestamp) {
  return `${timestamp.slice(11, 19)} UTC`;
}

/** @param {string} timestamp RFC 3339, in UTC. */
export function formatDateTime(timestamp) {
  return `${timestamp.slice(0, 10)} ${formatTime(timestamp)}`;
}

/** @param {string} message A message of the gateway, which starts in lower case. */
export function formatSentence(message) {
  const startsWithWord = /^[a-z]+ /.test(message);
  return `${startsWithWord ? message.charAt(0).toUpperCase() + message.slice(1) : message}.`;
}

/** @param {Evidence} evidence */
export function formatEvidence({ kinds, services, vectors }) {
  const formatKind = (/** @type {string} */ kind) =>
    `${(kind === "flood" ? vectors : services).join(", ")} ${kind.replace("_", " ")}`.trim();
  return kinds.map(formatKind).join("; ") || "unknown activity";
}
