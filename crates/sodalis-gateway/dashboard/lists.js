// The tables of sources, blocklist entries, own hosts and exemptions. The gateway filters and pages
// the first three, so their size does not matter.

import { fetchBlob, Resource } from "./api.js";
import {
  createElement, createExpandableList, createPlaceholder, createTable, createTag, getElement, hasSelection,
  setContent,
} from "./dom.js";
import { findShownEpoch } from "./epoch-panel.js";
import { createExemptionButton } from "./exemptions.js";
import { formatCount, formatDateTime, formatEvidence, formatLevel, formatTime } from "./format.js";
import { listOriginColumns } from "./origin.js";
import {
  changeView, createAddressLink, createViewUrl, FILTER_NAMES, getViewIdentity, readView, readViewNumber,
} from "./view.js";

/** @import { EntryPage, Exemption, OwnSourcePage, SourcePage, Status } from "./types.js" */
/** @typedef {{table: Node, matchCount: number, caption: string} | Error | undefined} ListState */

const PAGE_LENGTH = 12;
const MAX_HOST_COUNT = 2;
const INPUT_DELAY_MS = 150;
const EXPORT_TIMEOUT_MS = 600_000;
const LIST_TITLES = { "": "Sources", blocklist: "Blocklist", own: "Own hosts", exemptions: "Exemptions" };

export class ListPanel {
  #filters = getElement("filters", HTMLFormElement);
  /** @type {Resource<SourcePage>} */
  #sources;
  /** @type {Resource<EntryPage>} */
  #entries;
  /** @type {Resource<OwnSourcePage>} */
  #ownHosts;
  /** @type {Resource<Exemption[]>} */
  #exemptions;
  /** @type {number | undefined} The epoch of the table, if it shows sources. */
  #epoch;
  /** The path and the file name of the table's export, without the format. */
  #export = { path: "", name: "" };
  /** Not 0 while the form has input that the view lacks. */
  #inputTimer = 0;

  /** @param {() => void} onChange */
  constructor(onChange) {
    this.#sources = new Resource(onChange);
    this.#entries = new Resource(onChange);
    this.#ownHosts = new Resource(onChange);
    this.#exemptions = new Resource(onChange);
    this.#filters.addEventListener("submit", (event) => event.preventDefault());
    this.#filters.addEventListener("input", () => {
      clearTimeout(this.#inputTimer);
      this.#inputTimer = window.setTimeout(() => {
        this.#inputTimer = 0;
        const fields = [...new FormData(this.#filters)].map(([name, value]) => [name, String(value)]);
        location.replace(createViewUrl(Object.fromEntries(fields)));
      }, INPUT_DELAY_MS);
    });
    for (const [id, step] of Object.entries({ previous: -PAGE_LENGTH, next: PAGE_LENGTH })) {
      getElement(id, HTMLButtonElement).addEventListener("click", () => {
        const offset = Math.max(0, (readViewNumber("offset") ?? 0) + step);
        changeView({ offset, page_epoch: offset > 0 ? this.#epoch : "" });
      });
    }
    getElement("export", HTMLButtonElement).addEventListener("click", () =>
      downloadFile(this.#export.path, `${this.#export.name}.csv`));
    const xarfForm = getElement("xarf", HTMLFormElement);
    xarfForm.addEventListener("submit", (event) => {
      event.preventDefault();
      const contact = encodeURIComponent(String(new FormData(xarfForm).get("contact")));
      downloadFile(`${getOwnHostPath()}&format=xarf&contact=${contact}`, "own-hosts.xarf.jsonl");
    });
  }

  /**
   * @param {Status} status
   * @param {string} version Changes whenever the blocklist or the allowlist may have changed.
   * @param {string} historyVersion The same for the history.
   */
  renderStatus(status, version, historyVersion) {
    const list = Object.keys(LIST_TITLES).find((name) => name === readView().get("list")) ?? "";
    setContent("tabs", ...Object.entries(LIST_TITLES).map(([name, title]) =>
      createElement("a", { href: createViewUrl({ list: name || "sources" }), "aria-current": `${name === list}` }, title)));
    getElement("lists", HTMLElement).dataset.list = list;
    this.#renderFilters(status);
    // The caption, the pager and the export belong to the table, so they wait with it.
    if (hasSelection("sources")) {
      return;
    }
    this.#epoch = list ? undefined : findShownEpoch(status);
    const offset = readViewNumber("offset") ?? 0;
    const query = `${readFilterQuery()}&order=${readView().get("order") ?? "weight"}&offset=${offset}&limit=${PAGE_LENGTH}`;
    /** @type {ListState} */
    let state = new Error("There is no result yet, so the sources are unknown.");
    if (list === "blocklist") {
      state = mapState(this.#entries.requestState(`v1/blocklist/entries?${query}`, version),
        (page) => describeEntries(page, status));
      this.#export = { path: `v1/blocklist?format=csv&${readFilterQuery()}`, name: "blocklist" };
    } else if (list === "own") {
      const path = `${getOwnHostPath()}&offset=${offset}&limit=${PAGE_LENGTH}`;
      state = mapState(this.#ownHosts.requestState(path, historyVersion), describeOwnHosts);
      this.#export = { path: `${getOwnHostPath()}&format=csv`, name: "own-hosts" };
    } else if (list === "exemptions") {
      state = mapState(this.#exemptions.requestState("v1/allowlist", version), (all) => describeExemptions(all, offset));
    } else if (this.#epoch !== undefined) {
      const page = this.#sources.requestState(`v1/epochs/${this.#epoch}/sources?${query}`, "", getViewIdentity());
      state = mapState(page, (page) => describeSources(page, status));
      this.#export = { path: `v1/epochs/${this.#epoch}/sources.csv?${readFilterQuery()}`, name: `sources-${this.#epoch}` };
    }
    renderList(state, offset);
  }

  /** @param {Status} status */
  #renderFilters({ epochs, member_bands, has_databases, tags = [] }) {
    const view = readView();
    addOptions("service", [...epochs.flatMap((epoch) => Object.keys(epoch.services)), ...view.getAll("service")].sort());
    addOptions("vector", [...epochs.flatMap((epoch) => Object.keys(epoch.vectors)), ...view.getAll("vector")].sort());
    addOptions("tag", [...tags, ...view.getAll("tag")].sort());
    for (const name of ["asn", "country"]) {
      getElement(name, HTMLInputElement).hidden = !has_databases && !view.has(name);
    }
    // Every source has the first band.
    addOptions("min-members", [...member_bands.slice(1).map(String), ...view.getAll("min_members")], "+ members");
    for (const field of this.#inputTimer ? [] : this.#filters.elements) {
      if (field instanceof HTMLInputElement || field instanceof HTMLSelectElement) {
        const value = view.get(field.name) ?? "";
        if (field.value !== value) {
          field.value = value;
        }
      }
    }
  }
}

/**
 * @param {string} path
 * @param {string} fileName
 */
function downloadFile(path, fileName) {
  setContent("export-state", "Exporting…");
  fetchBlob(path, { timeoutMs: EXPORT_TIMEOUT_MS }).then((blob) => {
    const href = URL.createObjectURL(blob);
    createElement("a", { href, download: `sodalis-${fileName}` }).click();
    URL.revokeObjectURL(href);
    setContent("export-state");
  }, (error) => setContent("export-state", error.message));
}

function getOwnHostPath() {
  return `v1/own-sources?since=${encodeURIComponent(readView().get("since") ?? "24h")}&${readFilterQuery()}`;
}

function readFilterQuery() {
  return String(new URLSearchParams([...readView()].filter(([name]) => FILTER_NAMES.includes(name))));
}

/**
 * @template T
 * @param {T | Error | undefined} state
 * @param {(value: T) => ListState} describeValue
 */
function mapState(state, describeValue) {
  if (state instanceof Error) {
    return state;
  }
  return state === undefined ? undefined : describeValue(state);
}

/**
 * @param {ListState} state
 * @param {number} offset
 */
function renderList(state, offset) {
  const { table, matchCount, caption } =
    !state || state instanceof Error ? { table: createPlaceholder(state), matchCount: 0, caption: "" } : state;
  if (matchCount > 0 && offset >= matchCount) {
    const lastOffset = PAGE_LENGTH * Math.floor((matchCount - 1) / PAGE_LENGTH);
    location.replace(createViewUrl({ offset: lastOffset, page_epoch: readViewNumber("page_epoch") }));
    return;
  }
  const end = Math.min(offset + PAGE_LENGTH, matchCount);
  setContent("page", end > offset ? `${formatCount(offset + 1)}–${formatCount(end)} of ${formatCount(matchCount)}` : "");
  setContent("source-epoch", caption);
  getElement("previous", HTMLButtonElement).disabled = offset === 0;
  // A disabled button would lose the focus while a page loads.
  getElement("next", HTMLButtonElement).disabled = state !== undefined && end >= matchCount;
  for (const id of ["export", "export-xarf"]) {
    getElement(id, HTMLButtonElement).disabled = matchCount === 0;
  }
  // A response without rows despite matches is for a page beyond the last, and is being replaced.
  setContent("sources", matchCount > 0 && !(table instanceof HTMLTableElement) ? createPlaceholder(undefined) : table);
}

/**
 * @param {SourcePage} page
 * @param {Status} gatewayStatus
 */
function describeSources({ sources, match_count, status, epoch, start }, gatewayStatus) {
  const table = createTable(sources, [
    ["Prefix", "", (source) => createAddressLink(source.prefix)],
    ["Released hosts", "", (source) => createExpandableList(source.hosts.map(createAddressLink), MAX_HOST_COUNT)],
    ...listOriginColumns(gatewayStatus),
    ["Activity", "", formatEvidence],
    ["Members", "number", (source) => formatLevel(source.min_members)],
    ["Packets", "number", (source) => formatLevel(source.min_packets)],
    ["Destinations", "number", (source) => formatLevel(source.min_destinations)],
  ], status === "published" ? "Nothing in this epoch matches." : `The epoch is ${status}, so its sources are unknown.`);
  return { table, matchCount: match_count, caption: `in epoch ${epoch}, ${formatTime(start)}` };
}

/**
 * @param {EntryPage} page
 * @param {Status} status
 */
function describeEntries({ entries, match_count }, status) {
  const table = createTable(entries, [
    ["Entry", "", (entry) => createAddressLink(entry.prefix)],
    ...listOriginColumns(status),
    ["Action", "", ({ action }) => createTag(action.replace("_", " "), action === "block" ? "bad" : "warning")],
    ["Activity", "", formatEvidence],
    ["Members", "number", (entry) => formatLevel(entry.min_members)],
    ["Since", "", (entry) => formatDateTime(entry.since)],
    ["Until", "", (entry) => formatDateTime(entry.expires)],
    ["", "number", (entry) => createExemptionButton(entry.prefix, "add")],
  ], "No entry matches.");
  return { table, matchCount: match_count, caption: "" };
}

/** @param {OwnSourcePage} page */
function describeOwnHosts({ sources, match_count, missing, since, searched }) {
  const table = createTable(sources, [
    ["Host", "", (host) => createAddressLink(host.prefix)],
    ["Activity", "", (host) => formatEvidence(host.evidence)],
    ["Members", "number", (host) => formatLevel(host.evidence.min_members)],
    ["Epochs", "number", (host) => formatCount(host.epoch_count)],
    ["First seen", "", (host) => formatDateTime(host.first_seen)],
    ["Last seen", "", (host) => formatDateTime(host.last_seen)],
  ], "No host of this member matches in this period.");
  const gap = missing.length > 0 ? "; some results were no longer available" : "";
  const isShorter = since && searched && Date.parse(since) < Date.parse(searched.start);
  const start = isShorter ? `; the history starts at ${formatDateTime(searched.start)}` : "";
  return { table, matchCount: match_count, caption: `this member's addresses that others have reported${start}${gap}` };
}

/**
 * @param {Exemption[]} exemptions
 * @param {number} offset
 */
function describeExemptions(exemptions, offset) {
  const table = createTable(exemptions.slice(offset, offset + PAGE_LENGTH), [
    ["Prefix", "", ({ prefix }) => createAddressLink(prefix)],
    ["Reason", "", ({ reason }) => reason],
    ["Added", "", ({ added }) => formatDateTime(added)],
    ["Until", "", ({ expires }) => expires ? formatDateTime(expires) : "permanent"],
    ["", "number", ({ prefix }) => createExemptionButton(prefix, "remove")],
  ], "The allowlist is empty.");
  return { table, matchCount: exemptions.length, caption: "the allowlist: never blocked or reported" };
}

/**
 * Adds the options that the list lacks. Replacing them would close it while it is open.
 * @param {string} id
 * @param {string[]} values
 * @param {string} suffix
 */
function addOptions(id, values, suffix = "") {
  const select = getElement(id, HTMLSelectElement);
  const existing = new Set([...select.options].map((option) => option.value));
  const missing = [...new Set(values)].filter((value) => !existing.has(value));
  select.append(...missing.map((value) => new Option(value + suffix, value)));
  select.hidden = select.length === 1;
}
