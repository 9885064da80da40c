// Adds and removes allowlist entries, after a dialog in which the user confirms the change.

import { fetchJson } from "./api.js";
import { createElement, getElement, setContent } from "./dom.js";
import { formatDateTime } from "./format.js";
import { parsePrefix } from "./prefixes.js";

/** @import { Exemption } from "./types.js" */

/** The exemption of a shorter prefix needs the user's consent. */
const MIN_USUAL_LENGTHS = { ipv4: 16, ipv6: 32 };

/**
 * @param {string} prefix
 * @param {"add" | "remove"} change
 */
export function createExemptionButton(prefix, change) {
  const label = change === "add" ? "Exempt" : "End exemption";
  const attributes = { type: "button", "data-change": change, "data-key": prefix, "aria-label": `${label} ${prefix}` };
  return createElement("button", attributes, label);
}

export class ExemptionEditor {
  changeCount = 0;
  #dialog = getElement("exemption-dialog", HTMLDialogElement);
  #form = getElement("exemption", HTMLFormElement);
  #prefixInput = getElement("exemption-prefix", HTMLInputElement);
  #details = getElement("exemption-details", HTMLFieldSetElement);
  #question = getElement("exemption-question", HTMLFieldSetElement);
  /** What `#question` asks the user to accept. */
  #consequences = "";

  /** @param {() => void} onChange */
  constructor(onChange) {
    document.addEventListener("click", ({ target }) => {
      if (target instanceof HTMLElement && target.dataset.change) {
        this.#openDialog(target.dataset.key ?? "", target.dataset.change === "remove");
      }
    });
    getElement("exemption-cancel", HTMLButtonElement).addEventListener("click", () => this.#dialog.close());
    this.#prefixInput.addEventListener("input", () => this.#askToAccept(""));
    this.#form.addEventListener("submit", (event) => {
      event.preventDefault();
      this.#sendChange().then((isSent) => {
        if (isSent) {
          this.changeCount += 1;
          this.#dialog.close();
          onChange();
        }
      }, (error) => setContent("exemption-error", error.message));
    });
  }

  /**
   * @param {string} prefix
   * @param {boolean} isRemoval
   */
  #openDialog(prefix, isRemoval) {
    this.#form.reset();
    this.#prefixInput.value = prefix;
    this.#prefixInput.readOnly = this.#details.hidden = this.#details.disabled = isRemoval;
    setContent("exemption-title", isRemoval ? "End an exemption" : "Exempt an address or prefix");
    setContent("exemption-error");
    this.#askToAccept("");
    this.#dialog.showModal();
  }

  /**
   * Shows a checkbox without which the form cannot be submitted, or hides it if `consequences` is empty.
   * @param {string} consequences
   */
  #askToAccept(consequences) {
    this.#consequences = consequences;
    this.#question.hidden = this.#question.disabled = !consequences;
    getElement("exemption-consent", HTMLInputElement).checked = false;
    setContent("exemption-consequences", consequences);
  }

  /** Returns `false` if the user must first accept the change's consequences. */
  async #sendChange() {
    const prefix = this.#prefixInput.value;
    if (this.#details.disabled) {
      await fetchJson(`v1/allowlist/${prefix}`, { method: "DELETE" });
      return true;
    }
    const fields = new FormData(this.#form);
    const consequences = describeConsequences(prefix, await fetchJson("v1/allowlist"));
    if (consequences && !(consequences === this.#consequences && fields.has("consent"))) {
      this.#askToAccept(consequences);
      return false;
    }
    const body = { prefix, reason: fields.get("reason"), expires_in_seconds: Number(fields.get("seconds")) || null };
    await fetchJson("v1/allowlist", { method: "POST", body });
    return true;
  }
}

/**
 * Returns what is unusual about exempting `text`, or an empty string.
 * @param {string} text
 * @param {Exemption[]} allowlist
 */
function describeConsequences(text, allowlist) {
  const prefix = parsePrefix(text);
  if (!prefix) {
    return "";
  }
  const sentences = [];
  const minLength = prefix.isIpv6 ? MIN_USUAL_LENGTHS.ipv6 : MIN_USUAL_LENGTHS.ipv4;
  if (prefix.length < minLength) {
    const extent = prefix.length === 0 ? `every IPv${prefix.isIpv6 ? 6 : 4} address` : `more than a /${minLength}`;
    sentences.push(`${prefix.address}/${prefix.length} covers ${extent}, and nothing in it will be blocked or reported.`);
  }
  const replaced = allowlist.find((entry) => JSON.stringify(parsePrefix(entry.prefix)) === JSON.stringify(prefix));
  if (replaced) {
    const duration = replaced.expires ? `until ${formatDateTime(replaced.expires)}` : "permanently";
    sentences.push(`${replaced.prefix} is already exempt ${duration} (${replaced.reason}).`);
    sentences.push("This replaces that entry and its reason.");
  }
  return sentences.join(" ");
}
