// Requests to the gateway. Every error's message is a sentence for the operator.

import { formatSentence } from "./format.js";

const TOKEN_KEY = "sodalis-token";
const DEFAULT_TIMEOUT_MS = 40_000;

export class UnauthorizedError extends Error {}

/**
 * Keeps the token until the tab is closed.
 * @param {string} token
 */
export function storeToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

export function hasToken() {
  return Boolean(sessionStorage.getItem(TOKEN_KEY));
}

/**
 * Returns the whole body of a successful response.
 * @param {string} path
 * @param {{method?: string, body?: unknown, timeoutMs?: number}} options
 */
export async function fetchBlob(path, { method = "GET", body, timeoutMs = DEFAULT_TIMEOUT_MS } = {}) {
  const token = sessionStorage.getItem(TOKEN_KEY) ?? "";
  // Tokens are visible ASCII, and `fetch` throws on a header with other characters.
  if (/[^!-~]/.test(token)) {
    throw new UnauthorizedError("The token is wrong.");
  }
  const headers = { "Content-Type": "application/json", ...(token && { Authorization: `Bearer ${token}` }) };
  const signal = AbortSignal.timeout(timeoutMs);
  const explainFailure = () => Promise.reject(new Error(signal.aborted
    ? `The gateway did not answer within ${timeoutMs / 1000} s.`
    : "The gateway cannot be reached: it has stopped, or the network is down."));
  const response = await fetch(path, { method, headers, body: JSON.stringify(body), signal }).catch(explainFailure);
  const blob = await response.blob().catch(explainFailure);
  if (response.status === 401) {
    throw new UnauthorizedError(token ? "The token is wrong." : "This gateway needs its API token.");
  }
  if (!response.ok) {
    const cause = parseJson(await blob.text())?.error;
    throw new Error(typeof cause === "string"
      ? formatSentence(cause)
      : `The gateway cannot be reached: its proxy answers with HTTP status ${response.status}.`);
  }
  return blob;
}

/** @param {Parameters<typeof fetchBlob>} request */
export async function fetchJson(...request) {
  const value = parseJson(await (await fetchBlob(...request)).text());
  if (!value) {
    throw new Error("The gateway cannot be reached: another server, such as a proxy's login page, answers for it.");
  }
  return value;
}

/** @param {string} text */
function parseJson(text) {
  try {
    return JSON.parse(text);
  } catch {
    return undefined;
  }
}

/**
 * The response for the path that was requested last. A failed request is repeated after a delay.
 * @template T
 */
export class Resource {
  static #RETRY_DELAY_MS = 2000;
  /** The answer about the previous subject stays this long, so that a quick change does not flicker. */
  static #SUBJECT_CHANGE_DELAY_MS = 300;

  /** @type {T | Error | undefined} */
  #state;
  /** What `#state` is about. */
  #stateSubject = "";
  #subject = "";
  #path = "";
  #version = "";
  #retryTime = Infinity;
  #isLoading = false;
  #onChange;

  /** @param {() => void} onChange */
  constructor(onChange) {
    this.#onChange = onChange;
  }

  /**
   * Returns the newest response about `subject`. It requests `path` if any argument has changed, once
   * the previous request has ended.
   * @param {string} path
   * @param {string} version
   * @param {string} subject What the user asked for. Its path changes as the view follows the epochs.
   */
  requestState(path, version = "", subject = path) {
    if (subject !== this.#subject) {
      this.#subject = subject;
      setTimeout(() => this.#discardPreviousSubject(), Resource.#SUBJECT_CHANGE_DELAY_MS);
    }
    const isOutdated = path !== this.#path || version !== this.#version || subject !== this.#stateSubject;
    if ((isOutdated || performance.now() > this.#retryTime) && !this.#isLoading) {
      [this.#path, this.#version, this.#isLoading] = [path, version, true];
      void fetchJson(path).catch((error) => error).then((state) => {
        this.#retryTime = state instanceof Error ? performance.now() + Resource.#RETRY_DELAY_MS : Infinity;
        this.#isLoading = false;
        if (subject === this.#subject) {
          [this.#state, this.#stateSubject] = [state, subject];
        }
        this.#onChange();
      });
    }
    return this.#state;
  }

  #discardPreviousSubject() {
    if (this.#stateSubject !== this.#subject) {
      [this.#state, this.#stateSubject] = [undefined, ""];
      this.#onChange();
    }
  }
}
