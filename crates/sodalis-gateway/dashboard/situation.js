// The first screen: whether this member is flooded, whether several are, and whether its own hosts attack others.

import { createElement, createExpandableList, createNote, setContent } from "./dom.js";
import { formatCount, formatEvidence, formatQuantity, formatRates, formatSentence, formatTime } from "./format.js";
import { findDetectionGap, hasFlows, isSharedNow } from "./private-view.js";
import { isNextResultOverdue } from "./results.js";
import { createAddressLink, createSearchUrl } from "./view.js";

/** @import { Content } from "./dom.js" */
/** @import { Status } from "./types.js" */
/** @typedef {[className: string, headline: string, ...details: Content[]]} Answer */

const MAX_DETAIL_COUNT = 3;

/** @type {(cause: string) => Answer} */
const describeUnknown = (cause) => ["unknown", "Unknown", createNote(cause)];

/** @param {Status | undefined} status It is `undefined` while the gateway does not answer. */
export function renderSituation(status) {
  const cards = Object.entries({
    "This member": describeOwnFloods,
    "Several members": describeSharedFloods,
    "This member's own hosts": describeOwnHosts,
  }).map(([subject, describe]) => {
    const [className, headline, ...details] = status ? describe(status) : describeUnknown("The gateway does not answer.");
    const parts = [createElement("h2", "", subject), createElement("strong", { role: "status" }, headline)];
    return createElement("section", `card ${className}`, ...parts, createElement("div", "", ...details));
  });
  setContent("situation", ...cards);
  document.title = `${status?.own_floods.count ? "Flooded: " : ""}Sodalis ${status?.member ?? ""}`;
}

/**
 * @param {Status} status
 * @returns {Answer}
 */
function describeOwnFloods(status) {
  const { count, heaviest } = status.own_floods;
  if (count === 0) {
    const gap = findDetectionGap(status);
    return gap
      ? describeUnknown(formatSentence(gap))
      : ["good", "Not flooded", createNote("No destination is above its flood threshold.")];
  }
  const lines = heaviest.slice(0, MAX_DETAIL_COUNT).map((flood) => createElement("p", "",
    createElement("span", "address", flood.destination), ` ${flood.spoofed ? "spoofed " : ""}${flood.vector}, `,
    `${formatQuantity(flood.packets_per_second, "pps")}${isSharedNow(status, flood.vector) ? ", also at others" : ""}`));
  const [start = ""] = heaviest.map((flood) => flood.first_seen).sort();
  // A flood is held for the flood window after its last packets.
  const end = heaviest.map((flood) => flood.last_seen).sort().at(-1) ?? "";
  const omitted = count > lines.length ? `And ${formatCount(count - lines.length)} more. ` : "";
  return ["bad", "Flooded now", ...lines,
    createNote(`${omitted}${formatRates(status.own_floods)} in all. `,
      `First seen ${formatTime(start)}, last seen ${formatTime(end)}.`,
      hasFlows(status) ? "" : " The flow records have stopped.")];
}

/**
 * @param {Status} status
 * @returns {Answer}
 */
function describeSharedFloods(status) {
  const newest = status.epochs.at(-1);
  if (!newest || isNextResultOverdue(status, newest)) {
    return describeUnknown("There is no recent result.");
  }
  if (newest.status !== "published") {
    return describeUnknown(`The newest epoch is ${newest.status}.`);
  }
  const { floods, spoofed_floods } = status.activity;
  const rates = new Map(floods.map((flood) => [flood.vector, flood.min_packets_per_second]));
  const vectors = [...new Set([...rates.keys(), ...spoofed_floods])];
  if (vectors.length === 0) {
    const note = `A flood of fewer than ${status.member_bands[0]} members stays private to them.`;
    return ["good", "No shared flood", createNote(note)];
  }
  const lines = vectors.sort((first, second) => (rates.get(second) ?? 0) - (rates.get(first) ?? 0)).map((vector) => {
    const rate = rates.get(vector);
    const link = createElement("a", { href: createSearchUrl({ list: "sources", vector, epoch: "" }) }, vector);
    return createElement("p", "", spoofed_floods.includes(vector) ? "spoofed " : "", link,
      rate ? `, at least ${formatQuantity(rate, "pps")} each` : "");
  });
  return ["warning", "Flooded now", createExpandableList(lines, MAX_DETAIL_COUNT)];
}

/**
 * @param {Status} status
 * @returns {Answer}
 */
function describeOwnHosts({ own_source_count, own_sources, blocklist }) {
  const link = createNote(createElement("a", { href: createSearchUrl({ list: "own" }) },
    "List and export the reported hosts"));
  if (own_source_count === 0) {
    return !blocklist || blocklist.stale
      ? [...describeUnknown("Recent results are missing."), link]
      : ["good", "None reported now", link];
  }
  const lines = own_sources.slice(0, MAX_DETAIL_COUNT).map((source) =>
    createElement("p", "", createAddressLink(source.hosts[0] ?? source.prefix), ` ${formatEvidence(source)}`));
  return ["warning", `${formatCount(own_source_count)} reported by others`, ...lines, link];
}
