// The table of sources. The gateway filters and pages them, so a result's size does not matter.

import { fetchSources } from "./api.js";
import { createElement, createTable, formatCount, getElement, setContent } from "./dom.js";

/** @import { Epoch, Source, SourcePage } from "./api.js" */

const PAGE_LENGTH = 12;
const MAX_HOST_COUNT = 2;
const INPUT_DELAY_MS = 150;

export class SourceTable {
  #filters = getElement("filters", HTMLFormElement);
  #previousButton = getElement("previous", HTMLButtonElement);
  #nextButton = getElement("next", HTMLButtonElement);
  #followButton = getElement("follow", HTMLButtonElement);
  /** @type {number | undefined} */
  #newestEpoch;
  /** @type {number | undefined} The epoch that stays on display while newer ones arrive. */
  #pinnedEpoch;
  #offset = 0;
  /** Identifies the last request, whose response is the only one shown. */
  #requestNumber = 0;
  #inputTimer = 0;

  constructor() {
    this.#filters.addEventListener("submit", (event) => event.preventDefault());
    this.#filters.addEventListener("input", () => {
      clearTimeout(this.#inputTimer);
      this.#inputTimer = window.setTimeout(() => this.selectEpoch(this.#pinnedEpoch), INPUT_DELAY_MS);
    });
    this.#previousButton.addEventListener("click", () => this.#movePage(-1));
    this.#nextButton.addEventListener("click", () => this.#movePage(1));
    this.#followButton.addEventListener("click", () => this.selectEpoch(undefined));
  }

  /** @param {Epoch[]} epochs */
  updateEpochs(epochs) {
    addOptions("service", epochs.flatMap((epoch) => Object.keys(epoch.services)));
    addOptions("vector", epochs.flatMap((epoch) => Object.keys(epoch.vectors)));
    const newestEpoch = epochs.at(-1)?.epoch;
    if (newestEpoch !== this.#newestEpoch) {
      this.#newestEpoch = newestEpoch;
      if (this.#pinnedEpoch === undefined) {
        void this.#loadPage();
      }
    }
  }

  /** @param {number | undefined} epoch `undefined` follows the newest. */
  selectEpoch(epoch) {
    this.#pinnedEpoch = epoch;
    this.#offset = 0;
    void this.#loadPage();
  }

  /** @param {number} pageCount */
  #movePage(pageCount) {
    this.#pinnedEpoch ??= this.#newestEpoch;
    this.#offset = Math.max(0, this.#offset + pageCount * PAGE_LENGTH);
    void this.#loadPage();
  }

  async #loadPage() {
    const epoch = this.#pinnedEpoch ?? this.#newestEpoch;
    if (epoch === undefined) {
      return;
    }
    const query = new URLSearchParams({ offset: String(this.#offset), limit: String(PAGE_LENGTH) });
    for (const [name, value] of new FormData(this.#filters)) {
      if (typeof value === "string" && value !== "") {
        query.set(name, value);
      }
    }
    const requestNumber = ++this.#requestNumber;
    const page = await fetchSources(epoch, query).catch((/** @type {Error} */ error) => error);
    if (requestNumber !== this.#requestNumber) {
      return;
    }
    this.#followButton.hidden = this.#pinnedEpoch === undefined;
    setContent("source-epoch", `in epoch ${epoch}`);
    if (page instanceof Error) {
      setContent("page");
      setContent("sources", createElement("p", "bad", page.message));
    } else {
      this.#renderPage(page);
    }
  }

  /** @param {SourcePage} page */
  #renderPage({ sources, match_count, status }) {
    const end = this.#offset + sources.length;
    const range = `${formatCount(this.#offset + 1)}–${formatCount(end)} of ${formatCount(match_count)}`;
    setContent("page", sources.length > 0 ? range : "");
    this.#previousButton.disabled = this.#offset === 0;
    this.#nextButton.disabled = end >= match_count;
    setContent("sources", createTable(sources, [
      ["Prefix", "address", (source) => source.prefix],
      ["Members", "number", (source) => formatLevel(source.min_members)],
      ["Packets", "number", (source) => formatLevel(source.min_packets)],
      ["Destinations", "number", (source) => formatLevel(source.min_destinations)],
      ["Kind", "", (source) => source.kinds.join(", ")],
      ["Services and vectors", "", (source) => [...source.services, ...source.vectors].join(", ")],
      ["Hosts", "address", formatHosts],
    ], status === "published" ? "No source matches." : `The epoch is ${status}, so its sources are unknown.`));
  }
}

/**
 * Adds the options that the list lacks. Replacing them would close it while it is open.
 * @param {string} id
 * @param {string[]} names
 */
function addOptions(id, names) {
  const select = getElement(id, HTMLSelectElement);
  const existing = new Set([...select.options].map((option) => option.value));
  const missing = [...new Set(names)].filter((name) => !existing.has(name)).sort();
  select.append(...missing.map((name) => new Option(name)));
}

/** @param {number} level A lower bound, or 0 if too few members stated one. */
function formatLevel(level) {
  return level === 0 ? "" : `${formatCount(level)}+`;
}

/** @param {Source} source */
function formatHosts({ hosts }) {
  const shown = hosts.slice(0, MAX_HOST_COUNT).join(" ");
  return hosts.length > MAX_HOST_COUNT ? `${shown} and ${formatCount(hosts.length - MAX_HOST_COUNT)} more` : shown;
}
