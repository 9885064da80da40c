// Polls the gateway's status, renders the page from it, and asks for the API token if necessary.

import { AlertPanel } from "./alerts.js";
import { fetchJson, hasToken, storeToken, UnauthorizedError } from "./api.js";
import { createElement, getElement, setContent } from "./dom.js";
import { EpochPanel } from "./epoch-panel.js";
import { ExemptionEditor } from "./exemptions.js";
import { formatTime } from "./format.js";
import { ListPanel } from "./lists.js";
import { renderOverview } from "./overview.js";
import { renderPrivateView } from "./private-view.js";
import { renderSituation } from "./situation.js";
import { TimelinePanel } from "./timeline.js";
import { TrendPanel } from "./trends.js";
import { VerdictPanel } from "./verdict.js";

/** @import { Status } from "./types.js" */

const POLL_INTERVAL_MS = 1000;
const STATUS_TIMEOUT_MS = 4000;

const loginForm = getElement("login", HTMLFormElement);
const tokenInput = getElement("token", HTMLInputElement);
const signOutButton = getElement("sign-out", HTMLButtonElement);
const alertPanel = new AlertPanel(renderPage);
const exemptionEditor = new ExemptionEditor(renderAfterUserAction);
const epochPanel = new EpochPanel(renderPage);
const listPanel = new ListPanel(renderPage);
const timelinePanel = new TimelinePanel(renderPage);
const trendPanel = new TrendPanel(renderPage);
const verdictPanel = new VerdictPanel(renderPage);

/** @type {Status | undefined} The last status that arrived. */
let status;
/** @type {Error | undefined} Why no newer one did. */
let statusError;
let pollTimer = 0;

function renderPage() {
  const needsToken = statusError instanceof UnauthorizedError;
  if (needsToken) {
    status = undefined;
    ["member", "groups", "time"].forEach((id) => setContent(id));
  }
  loginForm.hidden = !needsToken;
  signOutButton.hidden = needsToken || !hasToken();
  getElement("content", HTMLElement).hidden = getElement("situation", HTMLElement).hidden = !status;
  renderSituation(statusError ? undefined : status);
  document.body.classList.toggle("outdated", Boolean(statusError));
  if (statusError) {
    const age = status ? ` This page is out of date: it shows the state at ${formatTime(status.time)}.` : "";
    setContent("alerts", createElement("div", needsToken ? "warning" : "bad", statusError.message + age));
  } else if (status) {
    alertPanel.renderStatus(status);
  }
  // The panels follow the view even without a new status, so that none answers an earlier question.
  if (status) {
    renderOverview(status);
    renderPrivateView(status);
    epochPanel.renderStatus(status);
    // The blocklist and the allowlist are requested again whenever this value changes.
    const version = JSON.stringify([status.blocklist, status.epochs.at(-1)?.epoch, exemptionEditor.changeCount]);
    // The history and the events follow a result after a moment, so they are also requested every 10 s.
    const historyVersion = version + status.time.slice(0, 18);
    listPanel.renderStatus(status, version, historyVersion);
    verdictPanel.renderStatus(status, historyVersion);
    timelinePanel.renderStatus(status, historyVersion + status.last_event_id);
    trendPanel.renderStatus(status);
  }
}

function renderAfterUserAction() {
  // A selection would keep the previous table on display.
  if (!document.getSelection()?.isCollapsed) {
    document.getSelection()?.empty();
  }
  renderPage();
}

async function pollStatus() {
  const response = await fetchJson("v1/status", { timeoutMs: STATUS_TIMEOUT_MS }).catch((error) => error);
  [status, statusError] = response instanceof Error ? [status, response] : [response, undefined];
  clearTimeout(pollTimer);
  if (!(statusError instanceof UnauthorizedError)) {
    pollTimer = window.setTimeout(pollStatus, POLL_INTERVAL_MS);
  }
  renderPage();
}

/** @param {string} token */
function changeToken(token) {
  storeToken(token);
  tokenInput.value = "";
  void pollStatus();
}

loginForm.addEventListener("submit", (event) => {
  event.preventDefault();
  changeToken(tokenInput.value.trim());
});
signOutButton.addEventListener("click", () => changeToken(""));
window.addEventListener("hashchange", renderAfterUserAction);
// A link above the lists changes them, but they may be off the screen.
document.addEventListener("click", ({ target }) => {
  if (target instanceof Element && target.closest("#situation a, #changes a.address")) {
    getElement("lists", HTMLElement).scrollIntoView();
  }
});

void pollStatus();
