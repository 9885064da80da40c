// The answer for a searched address or prefix: what is done to it, since when, why, and its history.

import { Resource } from "./api.js";
import {
  createElement, createExpandableList, createNote, createPlaceholder, createTable, getElement, hasSelection, setContent,
} from "./dom.js";
import { createExemptionButton } from "./exemptions.js";
import { formatCount, formatDateTime, formatEvidence, formatLevel } from "./format.js";
import { createOrigin } from "./origin.js";
import { describeEnforcement } from "./private-view.js";
import { createAddressLink, readView } from "./view.js";

/** @import { Content } from "./dom.js" */
/** @import { Explanation, Status } from "./types.js" */

const MAX_NEIGHBOR_COUNT = 5;
/** Matches what is meant as a whole address or prefix, and not as its leading part. */
const COMPLETE_SEARCH = /^(\d+(\.\d+){3}|[\da-f:]*::[\da-f:.]*|[\da-f]+(:[\da-f]+){7})(\/\d+)?$/i;
const SLOW_SCAN_NOTE = "A slow scan is found once in each long window, so it stays listed until its next turn.";
const ACTIONS = {
  block: "block, which drops all its traffic",
  rate_limit: "rate limit, for its reflected traffic only",
  monitor: "monitor, because it may be a reflector",
};

/** @param {Content[]} children */
const createParagraph = (...children) => createElement("p", "", ...children);

export class VerdictPanel {
  /** @type {Resource<Explanation>} */
  #explanation;

  /** @param {() => void} onChange */
  constructor(onChange) {
    this.#explanation = new Resource(onChange);
  }

  /**
   * @param {Status} status
   * @param {string} version Changes whenever the answer may have changed.
   */
  renderStatus(status, version) {
    const search = readView().get("search")?.trim() ?? "";
    const isComplete = COMPLETE_SEARCH.test(search);
    getElement("verdict", HTMLElement).hidden = !isComplete;
    const state = isComplete ? this.#explanation.requestState(`v1/explain/${search}?epochs=0`, version) : undefined;
    if (hasSelection("verdict")) {
      return;
    }
    setContent("verdict", ...(!state || state instanceof Error
      ? [createPlaceholder(state)]
      : [describePolicy(state, status), describeHistory(state)].map((nodes) => createElement("div", "", ...nodes))));
  }
}

/**
 * @param {Explanation} explanation
 * @param {Status} status
 */
function describePolicy(explanation, status) {
  const { host, policy: { blocklist, entry, entry_count, protections, allowlist } } = explanation;
  if (!blocklist) {
    return [createElement("h3", "", `${host}: the gateway is still reading its ledger`)];
  }
  if (entry) {
    return [
      createElement("h3", "bad", entry.prefix === host ? `${host} is listed` : `${host} is listed as ${entry.prefix}`),
      createParagraph(createOrigin(entry)),
      createParagraph(`Action: ${ACTIONS[entry.action]} (${describeEnforcement(status)}).`),
      createParagraph(`Since ${formatDateTime(entry.since)}, until ${formatDateTime(entry.expires)} unless it recurs.`),
      createParagraph(`Why: ${formatLevel(entry.min_members)} members reported ${formatEvidence(entry)}.`),
      createNote(entry.kinds.includes("slow_scan") ? SLOW_SCAN_NOTE : ""),
      createNote(entry.spoofable ? "Another sender may have spoofed this address." : ""),
      createExemptionButton(host, "add"),
    ];
  }
  const builtInProtections = protections.filter(({ reason }) => reason !== "allowlist").slice(0, MAX_NEIGHBOR_COUNT);
  return [
    entry_count > 0
      ? createElement("h3", "warning", `Entries inside ${host}: ${formatCount(entry_count)}`)
      : createElement("h3", "good", `${host} is not listed`),
    ...allowlist.map(({ prefix, reason, expires }) => createParagraph(
      `${prefix} is exempt${expires ? ` until ${formatDateTime(expires)}` : ""}: ${reason} `,
      createExemptionButton(prefix, "remove"))),
    ...builtInProtections.map(({ prefix, reason }) =>
      createParagraph(`${prefix} is protected: ${reason.replaceAll("_", " ")}.`)),
    createParagraph(entry_count + protections.length === 0 ? explainOmission(explanation, status) : ""),
    createNote(blocklist.stale ? "The blocklist is stale, so new sources may be missing." : ""),
  ];
}

/**
 * Returns why an unprotected address is not listed.
 * @param {Explanation} explanation
 * @param {Status} status
 */
function explainOmission({ policy, history: { total, host_count } }, status) {
  if (!total) {
    return "No retained result has released it.";
  }
  const expiryMs = Date.parse(total.last_seen) + 1000 * policy.expiry_seconds;
  if (expiryMs <= Date.parse(status.time)) {
    return `Its last release expired at ${formatDateTime(new Date(expiryMs).toISOString())}.`;
  }
  if (host_count === 0) {
    return "The results name none of its hosts.";
  }
  return policy.blocklist?.omitted_count && total.evidence.min_members >= policy.min_members
    ? "It does not fit in blocklist.max_entries."
    : `No recent result names a host in it with ${policy.min_members} or more members.`;
}

/** @param {Explanation} explanation */
function describeHistory({ history: { searched, missing = [], total, days, neighbors, neighbor_count } }) {
  if (!searched) {
    return [createNote("The history is empty.")];
  }
  const nodes = [
    createElement("h3", "", `History since ${formatDateTime(searched.start)}`),
    ...missing.map(({ start, end }) =>
      createNote(`The results from ${formatDateTime(start)} to ${formatDateTime(end)} were no longer available.`)),
    createParagraph(total
      ? `First seen ${formatDateTime(total.first_seen)}, last seen ${formatDateTime(total.last_seen)}.`
      : "Never released."),
    createTable(days, [
      ["Day", "", (day) => day.date],
      ["Activity", "", (day) => formatEvidence(day.evidence)],
      ["Members", "number", (day) => formatLevel(day.evidence.min_members)],
      ["Epochs", "number", (day) => formatCount(day.epoch_count)],
    ], ""),
  ];
  if (neighbor_count > 0) {
    const links = createExpandableList(neighbors.map(({ prefix }) => createAddressLink(prefix)), MAX_NEIGHBOR_COUNT);
    nodes.push(createElement("div", "", `Released neighbours (${formatCount(neighbor_count)}): `, links));
  }
  return nodes;
}
