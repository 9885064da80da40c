// Builds elements. Strings always become text nodes, so a peer's text cannot become markup.

/** @typedef {Node | string} Content */

/**
 * @template {HTMLElement} T
 * @param {string} id
 * @param {new () => T} type
 * @returns {T}
 */
export function getElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) {
    throw new TypeError(`the page has no ${type.name} with id ${id}`);
  }
  return element;
}

/**
 * @param {string} id
 * @param {Content[]} children
 */
export function setContent(id, ...children) {
  getElement(id, HTMLElement).replaceChildren(...children);
}

/**
 * @param {string} tagName
 * @param {string} className
 * @param {Content[]} children
 */
export function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

/** @param {string} text */
export function createNote(text) {
  return createElement("p", "note", text);
}

/**
 * @param {string} text
 * @param {string} className
 */
export function createTag(text, className = "") {
  return createElement("span", `tag ${className}`, text);
}

/**
 * Returns a table with one row for each of `items`, or `emptyText` if there is none.
 * @template T
 * @param {T[]} items
 * @param {[heading: string, className: string, createCell: (item: T) => Content][]} columns
 * @param {string} emptyText
 */
export function createTable(items, columns, emptyText) {
  if (items.length === 0) {
    return createNote(emptyText);
  }
  const headings = columns.map(([heading, className]) =>
    createElement("th", className === "number" ? className : "", heading));
  const rows = items.map((item) => {
    const cells = columns.map(([, className, createCell]) => createElement("td", className, createCell(item)));
    return createElement("tr", "", ...cells);
  });
  const head = createElement("thead", "", createElement("tr", "", ...headings));
  return createElement("table", "", head, createElement("tbody", "", ...rows));
}

/** @param {number} count */
export function formatCount(count) {
  return count.toLocaleString("en-US");
}

/** @param {number} milliseconds */
export function formatSeconds(milliseconds) {
  return `${(milliseconds / 1000).toFixed(2)} s`;
}

/** @param {string} timestamp RFC 3339, in UTC. */
export function formatTime(timestamp) {
  return `${timestamp.slice(11, 19)} UTC`;
}
