// The tables of sources, blocklist entries and exemptions. The gateway filters and pages the first
// two, so their size does not matter.

import { fetchBlob, Resource } from "./api.js";
import {
  createElement, createExpandableList, createPlaceholder, createTable, createTag, getElement, hasSelection,
  setContent,
} from "./dom.js";
import { findShownEpoch } from "./epoch-panel.js";
import { createExemptionButton } from "./exemptions.js";
import { formatCount, formatDateTime, formatEvidence, formatLevel, formatTime } from "./format.js";
import {
  changeView, createAddressLink, createViewUrl, FILTER_NAMES, getViewIdentity, readView, readViewNumber,
} from "./view.js";

/** @import { EntryPage, Exemption, SourcePage, Status } from "./types.js" */
/** @typedef {{table: Node, matchCount: number, caption: string} | Error | undefined} ListState */

const PAGE_LENGTH = 12;
const MAX_HOST_COUNT = 2;
const INPUT_DELAY_MS = 150;
const EXPORT_TIMEOUT_MS = 600_000;
const LIST_TITLES = { "": "Sources", blocklist: "Blocklist", exemptions: "Exemptions" };

export class ListPanel {
  #filters = getElement("filters", HTMLFormElement);
  /** @type {Resource<SourcePage>} */
  #sources;
  /** @type {Resource<EntryPage>} */
  #entries;
  /** @type {Resource<Exemption[]>} */
  #exemptions;
  /** @type {number | undefined} The epoch of the table, if it shows sources. */
  #epoch;
  /** Not 0 while the form has input that the view lacks. */
  #inputTimer = 0;

  /** @param {() => void} onChange */
  constructor(onChange) {
    this.#sources = new Resource(onChange);
    this.#entries = new Resource(onChange);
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
    getElement("export", HTMLButtonElement).addEventListener("click", () => {
      setContent("export-state", "Exporting…");
      this.#exportMatches().then(() => setContent("export-state"), (error) => setContent("export-state", error.message));
    });
  }

  /**
   * @param {Status} status
   * @param {string} version Changes whenever the blocklist or the allowlist may have changed.
   */
  renderStatus(status, version) {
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
      state = mapState(this.#entries.requestState(`v1/blocklist/entries?${query}`, version), describeEntries);
    } else if (list === "exemptions") {
      state = mapState(this.#exemptions.requestState("v1/allowlist", version), (all) => describeExemptions(all, offset));
    } else if (this.#epoch !== undefined) {
      const page = this.#sources.requestState(`v1/epochs/${this.#epoch}/sources?${query}`, "", getViewIdentity());
      state = mapState(page, describeSources);
    }
    renderList(state, offset);
  }

  /** @param {Status} status */
  #renderFilters({ epochs, member_bands }) {
    const view = readView();
    addOptions("service", [...epochs.flatMap((epoch) => Object.keys(epoch.services)), ...view.getAll("service")].sort());
    addOptions("vector", [...epochs.flatMap((epoch) => Object.keys(epoch.vectors)), ...view.getAll("vector")].sort());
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

  async #exportMatches() {
    const [path, name] = this.#epoch === undefined
      ? ["v1/blocklist?format=csv&", "blocklist"]
      : [`v1/epochs/${this.#epoch}/sources.csv?`, `sources-${this.#epoch}`];
    const href = URL.createObjectURL(await fetchBlob(path + readFilterQuery(), { timeoutMs: EXPORT_TIMEOUT_MS }));
    createElement("a", { href, download: `sodalis-${name}.csv` }).click();
    URL.revokeObjectURL(href);
  }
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
  getElement("export", HTMLButtonElement).disabled = matchCount === 0;
  // A response without rows despite matches is for a page beyond the last, and is being replaced.
  setContent("sources", matchCount > 0 && !(table instanceof HTMLTableElement) ? createPlaceholder(undefined) : table);
}

/** @param {SourcePage} page */
function describeSources({ sources, match_count, status, epoch, start }) {
  const table = createTable(sources, [
    ["Prefix", "", (source) => createAddressLink(source.prefix)],
    ["Released hosts", "", (source) => createExpandableList(source.hosts.map(createAddressLink), MAX_HOST_COUNT)],
    ["Activity", "", formatEvidence],
    ["Members", "number", (source) => formatLevel(source.min_members)],
    ["Packets", "number", (source) => formatLevel(source.min_packets)],
    ["Destinations", "number", (source) => formatLevel(source.min_destinations)],
  ], status === "published" ? "Nothing in this epoch matches." : `The epoch is ${status}, so its sources are unknown.`);
  return { table, matchCount: match_count, caption: `in epoch ${epoch}, ${formatTime(start)}` };
}

/** @param {EntryPage} page */
function describeEntries({ entries, match_count }) {
  const table = createTable(entries, [
    ["Entry", "", (entry) => createAddressLink(entry.prefix)],
    ["Action", "", ({ action }) => createTag(action.replace("_", " "), action === "block" ? "bad" : "warning")],
    ["Activity", "", formatEvidence],
    ["Members", "number", (entry) => formatLevel(entry.min_members)],
    ["Since", "", (entry) => formatDateTime(entry.since)],
    ["Until", "", (entry) => formatDateTime(entry.expires)],
    ["", "number", (entry) => createExemptionButton(entry.prefix, "add")],
  ], "No entry matches.");
  return { table, matchCount: match_count, caption: "" };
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
