// The view is the query string in the URL's fragment, so that it can be reloaded and shared.
//
// It has the filters, `list`, `offset`, the `epoch` that the user selected, the `page_epoch` that
// paging holds on display until a filter changes, and the choices of the timeline and the trends.

import { createElement, setContent } from "./dom.js";

/** @typedef {Record<string, string | number | undefined>} ViewChanges An empty value removes its parameter. */

export const FILTER_NAMES = ["search", "kind", "service", "vector", "min_members", "asn", "country", "tag"];

export function readView() {
  return new URLSearchParams(location.hash.slice(1));
}

/** Returns a text that differs between any two views. */
export function getViewIdentity() {
  return `#${readView()}`;
}

/**
 * @param {string} name
 * @returns {number | undefined} The parameter, if it is a whole number.
 */
export function readViewNumber(name) {
  const text = readView().get(name) ?? "";
  return /^\d{1,15}$/.test(text) ? Number(text) : undefined;
}

/**
 * Returns the URL of the current view with `changes`. Unless they set `offset`, it is on the first page.
 * @param {ViewChanges} changes
 */
export function createViewUrl(changes) {
  const values = { ...Object.fromEntries(readView()), offset: "", page_epoch: "", ...changes };
  return `#${new URLSearchParams(Object.entries(values).filter(([, value]) => value))}`;
}

/** @param {ViewChanges} changes */
export function changeView(changes) {
  location.assign(createViewUrl(changes));
}

/**
 * Returns the URL of the current view with no other filter than those in `changes`.
 * @param {ViewChanges} changes
 */
export function createSearchUrl(changes) {
  return createViewUrl({ ...Object.fromEntries(FILTER_NAMES.map((name) => [name, ""])), ...changes });
}

/**
 * Fills the element `name` with a link for each of `options`, which sets the parameter `name` to its
 * title. Returns the value of the selected option, which is the first by default.
 * @template T
 * @param {string} name
 * @param {Record<string, T>} options
 * @param {ViewChanges} changes What each link changes too.
 */
export function renderChoice(name, options, changes = {}) {
  const titles = Object.keys(options);
  const selected = titles.find((title) => title === readView().get(name)) ?? titles[0] ?? "";
  setContent(name, ...titles.map((title) => createElement("a",
    { href: createViewUrl({ ...changes, [name]: title }), "aria-current": `${title === selected}` }, title)));
  return /** @type {T} */ (options[selected]);
}

/**
 * Returns a link that looks `prefix` up.
 * @param {string} prefix
 */
export function createAddressLink(prefix) {
  const href = createSearchUrl({ search: prefix });
  return createElement("a", { class: "address", href, draggable: "false", "data-key": prefix }, prefix);
}
