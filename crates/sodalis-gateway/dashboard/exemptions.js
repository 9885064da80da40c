// Adds and removes allowlist entries, after a dialog in which the user confirms the change.

import { fetchJson } from "./api.js";
import { createElement, getElement, setContent } from "./dom.js";

/**
 * @param {string} prefix
 * @param {"add" | "remove"} change
 */
export function createExemptionButton(prefix, change) {
  const label = change === "add" ? "Exempt" : "End exemption";
  const attributes = { type: "button", "data-change": change, "data-prefix": prefix, "aria-label": `${label} ${prefix}` };
  return createElement("button", attributes, label);
}

export class ExemptionEditor {
  changeCount = 0;
  #dialog = getElement("exemption-dialog", HTMLDialogElement);
  #form = getElement("exemption", HTMLFormElement);
  #prefixInput = getElement("exemption-prefix", HTMLInputElement);
  #details = getElement("exemption-details", HTMLFieldSetElement);

  /** @param {() => void} onChange */
  constructor(onChange) {
    document.addEventListener("click", ({ target }) => {
      if (target instanceof HTMLElement && target.dataset.change) {
        this.#openDialog(target.dataset.prefix ?? "", target.dataset.change === "remove");
      }
    });
    getElement("exemption-cancel", HTMLButtonElement).addEventListener("click", () => this.#dialog.close());
    this.#form.addEventListener("submit", (event) => {
      event.preventDefault();
      this.#sendChange().then(() => {
        this.changeCount += 1;
        this.#dialog.close();
        onChange();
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
    this.#dialog.showModal();
  }

  #sendChange() {
    const prefix = this.#prefixInput.value;
    if (this.#details.disabled) {
      return fetchJson(`v1/allowlist/${prefix}`, { method: "DELETE" });
    }
    const fields = new FormData(this.#form);
    const body = { prefix, reason: fields.get("reason"), expires_in_seconds: Number(fields.get("seconds")) || null };
    return fetchJson("v1/allowlist", { method: "POST", body });
  }
}
