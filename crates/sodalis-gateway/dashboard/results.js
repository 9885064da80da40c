// Whether the newest result still describes the present.

/** @import { Epoch, Status } from "./types.js" */

/** A result is promised within this time of its epoch's close. */
const MAX_RESULT_DELAY_SECONDS = 30;

/**
 * Returns the seconds since the close of `epoch`.
 * @param {Status} status
 * @param {Epoch} epoch
 */
export function computeAgeSeconds({ time, epoch_seconds }, epoch) {
  return Math.max(0, Math.round((Date.parse(time) - Date.parse(epoch.start)) / 1000 - epoch_seconds));
}

/**
 * @param {Status} status
 * @param {Epoch} newest
 */
export function isNextResultOverdue(status, newest) {
  return computeAgeSeconds(status, newest) > status.epoch_seconds + MAX_RESULT_DELAY_SECONDS;
}

/**
 * Returns whether `status.activity` describes the present.
 * @param {Status} status
 */
export function hasCurrentFindings(status) {
  const newest = status.epochs.at(-1);
  return newest?.status === "published" && !isNextResultOverdue(status, newest);
}
