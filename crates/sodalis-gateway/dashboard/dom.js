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
 * Changes only the nodes that differ, which preserves the focus, selections and tooltips.
 * @param {string} id
 * @param {Content[]} children
 */
export function setContent(id, ...children) {
  patchChildren(getElement(id, HTMLElement), createElement("div", "", ...children));
}

/**
 * Returns whether the user has selected text inside the element. Its content must then stay as it is.
 * @param {string} id
 */
export function hasSelection(id) {
  const selection = document.getSelection();
  const range = selection && !selection.isCollapsed ? selection.getRangeAt(0) : undefined;
  return range !== undefined && getElement(id, HTMLElement).contains(range.commonAncestorContainer);
}

/**
 * Returns what two nodes must have in common for one to be updated into the other. An element about
 * a particular address has a `data-key`, so the focus never passes to another address's element.
 * @param {Node} node
 */
function getNodeIdentity(node) {
  return `${node.nodeName} ${node instanceof Element ? node.getAttribute("data-key") : ""}`;
}

/**
 * @param {Element} current
 * @param {Element} expected
 */
function patchChildren(current, expected) {
  /** @type {Map<string, ChildNode[]>} */
  const unusedNodes = new Map();
  for (const node of current.childNodes) {
    const identity = getNodeIdentity(node);
    unusedNodes.set(identity, unusedNodes.get(identity) ?? []).get(identity)?.push(node);
  }
  const nodes = [...expected.childNodes].map((node) => {
    const old = unusedNodes.get(getNodeIdentity(node))?.shift();
    if (old instanceof Element && node instanceof Element) {
      patchAttributes(old, node);
      patchChildren(old, node);
    } else if (old && old.nodeValue !== node.nodeValue) {
      old.nodeValue = node.nodeValue;
    }
    return old ?? node;
  });
  [...unusedNodes.values()].flat().forEach((node) => node.remove());
  let nextNode = current.firstChild;
  for (const node of nodes) {
    // A node that moves loses the focus. The nodes that this skips are moved behind it later.
    if (node === nextNode || node.contains(document.activeElement)) {
      nextNode = node.nextSibling;
    } else {
      current.insertBefore(node, nextNode);
    }
  }
}

/**
 * @param {Element} current
 * @param {Element} expected
 */
function patchAttributes(current, expected) {
  for (const name of new Set([...current.getAttributeNames(), ...expected.getAttributeNames()])) {
    const value = expected.getAttribute(name);
    // The user sets `open` on a `details` element.
    if (value === null && name !== "open") {
      current.removeAttribute(name);
    } else if (value !== null && value !== current.getAttribute(name)) {
      current.setAttribute(name, value);
    }
  }
}

/**
 * @param {string} tagName
 * @param {string | Record<string, string>} attributes A string is the class.
 * @param {Content[]} children
 */
export function createElement(tagName, attributes, ...children) {
  const element = document.createElement(tagName);
  for (const [name, value] of Object.entries(typeof attributes === "string" ? { class: attributes } : attributes)) {
    element.setAttribute(name, value);
  }
  element.append(...children);
  return element;
}

/** @param {Content[]} children */
export function createNote(...children) {
  return createElement("p", "note", ...children);
}

/**
 * @param {string} text
 * @param {string} className
 */
export function createTag(text, className = "") {
  return createElement("span", `tag ${className}`, text);
}

/**
 * Returns the first `visibleCount` of `items`, and the rest in an element that the user can open.
 * @param {Content[]} items
 * @param {number} visibleCount
 */
export function createExpandableList(items, visibleCount) {
  const spaced = items.flatMap((item) => [item, " "]);
  const rest = spaced.splice(2 * visibleCount);
  if (rest.length > 0) {
    spaced.push(createElement("details", "", createElement("summary", "", `and ${rest.length / 2} more`), ...rest));
  }
  return createElement("span", "", ...spaced);
}

/**
 * Returns the content for a `Resource` that has no value: its error, or that it is loading.
 * @param {Error | undefined} state
 */
export function createPlaceholder(state) {
  return state ? createElement("p", "bad", state.message) : createNote("Loading…");
}

/**
 * Returns a table with one row for each of `items`, or `emptyText` if there is none. A row has the
 * key of its first cell's content.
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
    const cells = columns.map(([heading, className, createCell]) =>
      createElement("td", { class: className, "data-label": heading }, createCell(item)));
    return createElement("tr", { "data-key": cells[0]?.firstElementChild?.getAttribute("data-key") ?? "" }, ...cells);
  });
  const head = createElement("thead", "", createElement("tr", "", ...headings));
  return createElement("table", columns.length > 4 ? "wide" : "", head, createElement("tbody", "", ...rows));
}
