// The AS, country and tags of a source, from the member's own databases and lists.

import { createElement } from "./dom.js";
import { createSearchUrl } from "./view.js";

/** @import { Origin, Status } from "./types.js" */

/**
 * Returns links that search for the other sources of that AS, country or tag.
 * @param {Origin} origin
 */
export function createOrigin({ asn, as_name, country, tags }) {
  /** @type {(name: string, value: string, text: string, className?: string) => (Node | string)[]} */
  const createLink = (name, value, text, className = "") =>
    [createElement("a", { class: className, href: createSearchUrl({ [name]: value }), "data-key": value }, text), " "];
  return createElement("span", "",
    ...(country ? createLink("country", country, country, "tag") : []),
    ...(asn ? createLink("asn", String(asn), `AS${asn}`) : []),
    // A name may contain characters that reverse the direction of the text after it.
    createElement("bdi", "", as_name ?? ""), " ",
    ...(tags ?? []).flatMap((tag) => createLink("tag", tag, tag, "tag")));
}

/**
 * Returns the table column of the origins, if the gateway can know any.
 * @param {Status} status
 * @returns {[heading: string, className: string, createCell: (item: Origin) => Node][]}
 */
export function listOriginColumns({ has_databases, tags }) {
  return has_databases || tags?.length > 0 ? [["Network", "name", createOrigin]] : [];
}
