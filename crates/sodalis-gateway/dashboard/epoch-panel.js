// Selects an epoch, and shows its contributors and activity.

import { Resource } from "./api.js";
import { createExpandableList, createNote, createPlaceholder, createTag, getElement, setContent } from "./dom.js";
import { formatCount, formatDateTime } from "./format.js";
import { changeView, getViewIdentity, readViewNumber } from "./view.js";

/** @import { SourcePage, Status } from "./types.js" */

const MAX_MEMBER_COUNT = 40;
const MAX_PORT_COUNT = 12;
const PARTIAL_NOTE = "Partial: the member lacks records of this epoch. Its votes count, but it does not count " +
  "towards the minimum of contributors.";
const WINDOW_GAP_NOTE = "Window gap: the member lacked records earlier in the scan window, as after a restart, or is " +
  "still learning its normal traffic. It counts in full, but may miss some sources until the window has passed.";

/**
 * Returns the epoch that the view shows.
 * @param {Status} status
 */
export function findShownEpoch(status) {
  return readViewNumber("epoch") ?? readViewNumber("page_epoch") ?? status.epochs.at(-1)?.epoch;
}

export class EpochPanel {
  /** @type {Resource<SourcePage>} */
  #page;
  #shownEpoch = 0;
  #epochSeconds = 1;

  /** @param {() => void} onChange */
  constructor(onChange) {
    this.#page = new Resource(onChange);
    for (const [id, step] of Object.entries({ earlier: -1, later: 1 })) {
      getElement(id, HTMLButtonElement).addEventListener("click", () => changeView({ epoch: this.#shownEpoch + step }));
    }
    getElement("follow", HTMLButtonElement).addEventListener("click", () => changeView({ epoch: "" }));
    const timeInput = getElement("epoch-time", HTMLInputElement);
    timeInput.addEventListener("change", () =>
      changeView({ epoch: Math.floor(timeInput.valueAsNumber / 1000 / this.#epochSeconds) }));
  }

  /** @param {Status} status */
  renderStatus(status) {
    const epoch = findShownEpoch(status);
    [this.#shownEpoch, this.#epochSeconds] = [epoch ?? 0, status.epoch_seconds];
    getElement("earlier", HTMLButtonElement).disabled = epoch === undefined;
    getElement("later", HTMLButtonElement).disabled = this.#shownEpoch >= (status.epochs.at(-1)?.epoch ?? 0);
    getElement("follow", HTMLButtonElement).disabled = !readViewNumber("epoch") && !readViewNumber("page_epoch");
    const page = epoch === undefined
      ? new Error("Unknown: there is no result yet.")
      : this.#page.requestState(`v1/epochs/${epoch}/sources?limit=0`, "", getViewIdentity());
    if (!page || page instanceof Error) {
      setContent("epoch-title", String(epoch ?? ""));
      setContent("contributors", createPlaceholder(page));
      setContent("activity", createNote("Unknown."));
      return;
    }
    setContent("epoch-title", `${page.epoch}, ${formatDateTime(page.start)}, ${page.status}`);
    setContent("contributors", ...createContributors(page));
    setContent("activity", createActivity(page));
  }
}

/** @param {SourcePage} page */
function createContributors({ status, contributors, partial_contributors, window_gap_contributors, absent_members }) {
  if (status === "failed") {
    return [createNote("Unknown: a failed epoch has no contributor list.")];
  }
  const marked = new Set([...partial_contributors, ...window_gap_contributors]);
  const tags = createExpandableList([
    ...absent_members.map((name) => createTag(`${name} absent`, "bad")),
    ...partial_contributors.map((name) => createTag(`${name} partial`, "warning")),
    ...window_gap_contributors.map((name) => createTag(`${name} window gap`, "warning")),
    ...contributors.filter((name) => !marked.has(name)).map((name) => createTag(name, "good")),
  ], MAX_MEMBER_COUNT);
  return [
    tags,
    ...(partial_contributors.length > 0 ? [createNote(PARTIAL_NOTE)] : []),
    ...(window_gap_contributors.length > 0 ? [createNote(WINDOW_GAP_NOTE)] : []),
  ];
}

/** @param {SourcePage} page */
function createActivity({ status, activity: { floods, spoofed_floods, probed_ports } }) {
  if (status !== "published") {
    return createNote(`Unknown: the epoch is ${status}.`);
  }
  const floodTags = [
    ...floods.map((flood) => createTag(`${flood.vector} flood, ${formatCount(flood.min_packets_per_second)}+ pps`, "bad")),
    ...spoofed_floods.map((vector) => createTag(`spoofed ${vector} flood`, "bad")),
  ];
  const tags = [...floodTags, ...probed_ports.map((port) => createTag(port))];
  return tags.length > 0 ? createExpandableList(tags, floodTags.length + MAX_PORT_COUNT) : createNote("None.");
}
