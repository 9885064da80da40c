// The state of the aggregator groups. A result needs three groups, so a fourth may be missing.

import { createElement, createTag } from "./dom.js";

/** @import { Group, Status } from "./types.js" */

const REQUIRED_GROUP_COUNT = 3;

/**
 * Returns why the group cannot take part, or `undefined` if it can.
 * @param {Group} group
 */
function findOutage({ is_reachable, is_silent, has_leader }) {
  if (!is_reachable) {
    return "unreachable";
  }
  if (is_silent) {
    return "not answering the other groups";
  }
  return has_leader ? undefined : "without a leader";
}

/** @param {Status} status */
function hasRequiredGroups({ groups }) {
  return Object.values(groups).filter((group) => !findOutage(group)).length >= REQUIRED_GROUP_COUNT;
}

/** @param {Status} status */
export function createGroupTags(status) {
  return Object.entries(status.groups).map(([name, group]) => {
    const { live_node_count, node_count, is_spare, is_in_maintenance } = group;
    const roles = `${is_spare ? ", spare" : ""}${is_in_maintenance ? ", in maintenance" : ""}`;
    const outage = findOutage(group);
    if (outage) {
      return createTag(`group ${name}: ${outage}${roles}`, hasRequiredGroups(status) ? "warning" : "bad");
    }
    const isComplete = live_node_count >= node_count;
    const nodes = isComplete ? `${node_count} nodes` : `${live_node_count} of ${node_count} nodes`;
    return createTag(`group ${name}: ${nodes}${roles}`, isComplete && !is_in_maintenance ? "good" : "warning");
  });
}

/** @param {Status} status */
export function listGroupAlerts(status) {
  const isDegraded = hasRequiredGroups(status);
  const effect = isDegraded ? " Results continue with the other three groups, but no further group may fail." : "";
  return Object.entries(status.groups).filter(([, group]) => findOutage(group)).map(([name, group]) => {
    const cause = group.is_reachable ? "" : `: ${group.error ?? "no answer yet"}`;
    return createElement("div", isDegraded ? "warning" : "bad", `Group ${name} is ${findOutage(group)}${cause}.${effect}`);
  });
}
