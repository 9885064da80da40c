// Everything that is wrong, in sentences for the top of the page.

import { Resource } from "./api.js";
import { createElement, createExpandableList, setContent } from "./dom.js";
import { formatSentence, formatTime } from "./format.js";
import { listGroupAlerts } from "./groups.js";
import { hasFlows, listExporters } from "./private-view.js";
import { isNextResultOverdue } from "./results.js";

/** @import { Content } from "./dom.js" */
/** @import { Status, Submission } from "./types.js" */

const MAX_NAME_COUNT = 5;

/** @param {Content[]} children */
const createError = (...children) => createElement("div", "bad", ...children);
/** @param {Content[]} children */
const createWarning = (...children) => createElement("div", "warning", ...children);

export class AlertPanel {
  /** @type {Resource<Submission>} */
  #submission;

  /** @param {() => void} onChange */
  constructor(onChange) {
    this.#submission = new Resource(onChange);
  }

  /** @param {Status} status */
  renderStatus(status) {
    setContent("alerts", ...listAlerts(status, this.#submission));
  }
}

/**
 * @param {Status} status
 * @param {Resource<Submission>} submission
 */
function listAlerts(status, submission) {
  // The alerts about groups and the newest epoch state these problems in more detail.
  const replacedKinds = ["groups_unreachable", "group_missing", "epochs_withheld", "member_absent"];
  const problems = status.problems.filter(({ kind }) => !replacedKinds.includes(kind));
  const alerts = [
    ...listEpochAlerts(status, submission),
    ...problems.map(({ message, is_critical }) => (is_critical ? createError : createWarning)(formatSentence(message))),
    ...listGroupAlerts(status),
    ...status.blocklist_outputs.filter(({ error }) => error).map(({ path, error }) =>
      createError(`The blocklist output ${path} is not being applied: ${error}`)),
    ...status.webhooks.filter(({ error }) => error).map(({ name, error }) =>
      createWarning(`Webhook ${name} gets no events: ${error}.`)),
    ...[status.blocklist_warning ?? [], status.history_errors].flat().map((text) => createError(formatSentence(text))),
  ];
  const silentExporters = listExporters(status).filter(({ isSilent }) => isSilent).map(({ address }) => address);
  if (silentExporters.length > 0) {
    const names = createExpandableList(silentExporters, MAX_NAME_COUNT);
    alerts.push(createError("These exporters have been silent for over a minute: ", names));
  }
  const idleExporters = listExporters(status).filter(({ isIdle }) => isIdle).map(({ address }) => address);
  if (idleExporters.length > 0) {
    const names = createExpandableList(idleExporters, MAX_NAME_COUNT);
    const createAlert = hasFlows(status) ? createWarning : createError;
    alerts.push(createAlert("These exporters send datagrams, but no flow record for over a minute: ", names));
  }
  if (status.alarm_epochs.length > 0) {
    const epochs = status.alarm_epochs.join(", ");
    alerts.push(createError(`The ledger contradicts this member's receipts in epochs ${epochs}. `,
      "Request /v1/alarms with the API token for the signed evidence."));
  }
  if (status.reload?.error) {
    alerts.push(createError(`The last reload failed, so the previous settings still apply: ${status.reload.error}.`));
  } else if (status.reload?.restart_keys.length) {
    alerts.push(createWarning(`These changed settings need a restart: ${status.reload.restart_keys.join(", ")}.`));
  }
  return alerts;
}

/**
 * @param {Status} status
 * @param {Resource<Submission>} submission
 */
function listEpochAlerts(status, submission) {
  const newest = status.epochs.at(-1);
  if (!newest) {
    return [createWarning("No verified result has arrived yet.")];
  }
  if (isNextResultOverdue(status, newest)) {
    return [createError(`Results are overdue: the newest is for the epoch that started at ${formatTime(newest.start)}.`)];
  }
  if (newest.status === "failed") {
    const reason = newest.reason?.replaceAll("_", " ") ?? "unknown reason";
    return [createError(`The newest epoch failed (${reason}), so its sources are unknown.`)];
  }
  const alerts = [];
  if (newest.status === "withheld") {
    const fullCount = newest.contributors.length - newest.partial_contributors.length;
    const cause = `${fullCount} members contributed in full, and a result needs ${status.min_contributors}`;
    alerts.push(createError(`The newest epoch is withheld: ${cause}.`));
  }
  const describeCause = () => describeSubmission(submission.requestState(`v1/submissions/${newest.epoch}`));
  if (!newest.contributors.includes(status.member)) {
    alerts.push(createError(`This member is absent from the newest epoch. ${describeCause()}`));
  } else if (newest.partial_contributors.includes(status.member)) {
    alerts.push(createWarning(`This member's contribution to the newest epoch is partial. ${describeCause()}`));
  }
  return alerts;
}

/**
 * Returns why a submission was absent or partial. Without a record, the gateway's error says why.
 * @param {Submission | Error | undefined} submission
 */
function describeSubmission(submission) {
  if (!submission || submission instanceof Error) {
    return submission?.message ?? "";
  }
  const { inclusion, receipts, losses = [] } = submission;
  if (inclusion === "included") {
    const causes = losses.map(({ cause, collector }) => cause.replaceAll("_", " ") + (collector ? ` (${collector})` : ""));
    return `Cause: ${causes.join(", ") || "unknown"}.`;
  }
  const verdicts = Object.entries(receipts).map(([group, { statement }]) => `group ${group}: ${statement.verdict}`);
  return verdicts.length > 0
    ? `The receipts for its upload are ${verdicts.join(", ")}.`
    : "No group has confirmed its upload.";
}
