// The gateway's API, as far as the dashboard uses it. `openapi.yaml` describes all of it.

/**
 * @typedef {object} Source
 * @property {string} prefix
 * @property {number} min_members
 * @property {string[]} kinds
 * @property {string[]} hosts
 * @property {string[]} services
 * @property {string[]} vectors
 * @property {number} min_packets
 * @property {number} min_destinations
 *
 * @typedef {object} SourcePage
 * @property {number} epoch
 * @property {string} status
 * @property {number} match_count
 * @property {Source[]} sources
 *
 * @typedef {object} Epoch
 * @property {number} epoch
 * @property {string} start
 * @property {string} status
 * @property {string} [reason]
 * @property {string[]} contributors
 * @property {number | null} latency_ms
 * @property {number} source_count
 * @property {number} host_count
 * @property {boolean} truncated
 * @property {Record<string, number>} services
 * @property {Record<string, number>} vectors
 *
 * @typedef {object} Exporter
 * @property {string} address
 * @property {{records: number, sequence_gaps: number}} counters
 * @property {number} last_arrival_unix_millis
 * @property {number | null} sampling_interval
 *
 * @typedef {object} Collector
 * @property {string} name
 * @property {number} silent_millis
 * @property {string[]} warnings
 * @property {{listeners: {exporters: Exporter[]}[]}} health
 *
 * @typedef {object} Activity
 * @property {string[]} probed_ports
 * @property {{vector: string, min_packets_per_second: number}[]} floods
 * @property {string[]} spoofed_floods
 *
 * @typedef {object} Blocklist
 * @property {boolean} stale
 * @property {boolean} enforce
 * @property {number} entry_count
 * @property {number} protected_count
 * @property {number} omitted_count
 *
 * @typedef {object} Impact
 * @property {number} seconds
 * @property {number} packets
 * @property {number} bytes
 * @property {number} blocked_packets
 * @property {number} blocked_bytes
 *
 * @typedef {{prefix: string, vector: string, packets_per_second: number}} Flood
 *
 * @typedef {object} Status
 * @property {string} member
 * @property {string} time
 * @property {number} epoch_seconds
 * @property {string[]} members
 * @property {Record<string, {is_reachable: boolean, live_node_count: number, error: string | null}>} groups
 * @property {Epoch[]} epochs
 * @property {Activity} activity
 * @property {number[]} alarm_epochs
 * @property {(Source & {epoch: number})[]} own_sources
 * @property {Blocklist | null} blocklist
 * @property {Impact} blocklist_impact
 * @property {{format: string, path: string, updated: string | null, error: string | null}[]} blocklist_outputs
 * @property {{collectors: Collector[], evidence: {flooded_destinations: Flood[]}}} intake
 * @property {string[]} detection_warnings
 */

const TOKEN_KEY = "sodalis-token";
const REQUEST_TIMEOUT_MS = 40_000;

export class UnauthorizedError extends Error {}

/**
 * Keeps the token until the tab is closed.
 * @param {string} token
 */
export function storeToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

/** @returns {Promise<Status>} */
export function fetchStatus() {
  return fetchJson("v1/status");
}

/**
 * @param {number} epoch
 * @param {URLSearchParams} query
 * @returns {Promise<SourcePage>}
 */
export function fetchSources(epoch, query) {
  return fetchJson(`v1/epochs/${epoch}/sources?${query}`);
}

/** @param {string} path */
async function fetchJson(path) {
  const token = sessionStorage.getItem(TOKEN_KEY);
  const response = await fetch(path, {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (response.status === 401) {
    throw new UnauthorizedError(token ? "The token is wrong." : "This gateway needs its API token.");
  }
  const body = await response.json();
  if (!response.ok) {
    throw new Error(body.error);
  }
  return body;
}
