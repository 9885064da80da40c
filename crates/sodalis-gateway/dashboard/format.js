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

/** @param {number} byteCount */
export function formatBytes(byteCount) {
  const units = ["B", "kB", "MB", "GB", "TB", "PB"];
  const rounded = Number(byteCount.toPrecision(3));
  const exponent = Math.min(Math.floor(Math.log10(Math.max(rounded, 1)) / 3), units.length - 1);
  return `${formatCount(rounded / 1000 ** exponent)} ${units[exponent]}`;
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
  const formatKind = (/** @type {string} */ kind) => `${(kind === "flood" ? vectors : services).join(", ")} ${kind}`.trim();
  return kinds.map(formatKind).join("; ") || "unknown activity";
}
