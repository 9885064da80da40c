// Polls the gateway's status, and asks for the API token if the gateway needs one.

import { fetchStatus, storeToken, UnauthorizedError } from "./api.js";
import { createElement, getElement, setContent } from "./dom.js";
import { renderOverview } from "./overview.js";
import { renderPrivateView } from "./private-view.js";
import { SourceTable } from "./sources.js";

const POLL_INTERVAL_MS = 1000;

const loginForm = getElement("login", HTMLFormElement);
const sourceTable = new SourceTable();

async function pollStatus() {
  try {
    const status = await fetchStatus();
    getElement("content", HTMLElement).hidden = false;
    renderOverview(status, (epoch) => sourceTable.selectEpoch(epoch));
    renderPrivateView(status);
    sourceTable.updateEpochs(status.epochs);
  } catch (error) {
    if (error instanceof UnauthorizedError) {
      setContent("alerts", createElement("p", "warning", error.message));
      loginForm.hidden = false;
      return;
    }
    setContent("alerts", createElement("p", "bad", `This page is out of date. ${error}`));
  }
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

loginForm.addEventListener("submit", (event) => {
  event.preventDefault();
  storeToken(getElement("token", HTMLInputElement).value.trim());
  loginForm.hidden = true;
  void pollStatus();
});

void pollStatus();
