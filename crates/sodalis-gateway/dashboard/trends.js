// The leading ports, services, vectors and networks of a long period, and the history of one of them.

import { Resource } from "./api.js";
import { createTimeChart } from "./charts.js";
import { createElement, createNote, createPlaceholder, createTable, setContent } from "./dom.js";
import { formatCompactCount, formatDateTime, formatPercentage } from "./format.js";
import { createViewUrl, readView, renderChoice } from "./view.js";

/** @import { Status, TrendRanking, TrendSeries, TrendTotals } from "./types.js" */

const DIMENSIONS = { Services: "service", Ports: "port", Vectors: "vector", Networks: "asn" };
const PERIODS = {
  "24 hours": { since: "24h", step: "hour" },
  "7 days": { since: "7d", step: "hour" },
  "30 days": { since: "30d", step: "day" },
  "13 months": { since: "396d", step: "day" },
};
const STEP_MS = { hour: 3_600_000, day: 86_400_000 };
const ROW_COUNT = 8;

export class TrendPanel {
  /** @type {Resource<TrendRanking>} */
  #ranking;
  /** @type {Resource<TrendSeries>} */
  #series;

  /** @param {() => void} onChange */
  constructor(onChange) {
    this.#ranking = new Resource(onChange);
    this.#series = new Resource(onChange);
  }

  /** @param {Status} status */
  renderStatus(status) {
    const dimension = renderChoice("trend_by", DIMENSIONS, { trend_key: "" });
    const { since, step } = renderChoice("trend_period", PERIODS);
    // The totals change slowly, so they are requested once a minute.
    const version = status.time.slice(0, 16);
    const ranking = this.#ranking.requestState(`v1/trends/top?by=${dimension}&since=${since}&limit=${ROW_COUNT}`, version);
    if (!ranking || ranking instanceof Error) {
      setContent("trend-ranking", createPlaceholder(ranking));
      setContent("trend-series");
      return;
    }
    const key = readView().get("trend_key") ?? ranking.rows[0]?.key;
    setContent("trend-ranking", createRanking(ranking, key));
    if (key === undefined) {
      setContent("trend-series");
      return;
    }
    // The ranking of the previous dimension may still be on display.
    const query = new URLSearchParams({ [ranking.dimension]: key, since, step });
    const series = this.#series.requestState(`v1/trends?${query}`, version);
    setContent("trend-series", ...(!series || series instanceof Error ? [createPlaceholder(series)] : createChart(series)));
  }
}

/**
 * Results name a port without its sources, so its measure is the share of the epochs that name it.
 * @param {string} dimension
 */
function getMeasure(dimension) {
  const isPort = dimension === "port";
  return {
    heading: isPort ? "Share of epochs" : "Sources per epoch",
    computeMean: (/** @type {TrendTotals} */ totals, /** @type {number} */ epochCount) =>
      (isPort ? totals.epochs : totals.releases) / epochCount,
    formatValue: (/** @type {number} */ value) => isPort ? formatPercentage(value, 1) : formatCompactCount(value),
  };
}

/**
 * @param {string} dimension
 * @param {{key: string, name: string | null}} subject
 */
function createName(dimension, { key, name }) {
  return [dimension === "asn" ? `AS${key} ` : key, createElement("bdi", "", name ?? "")];
}

/**
 * @param {TrendRanking} ranking
 * @param {string | undefined} selectedKey
 */
function createRanking({ dimension, rows, published_epochs, previous_published_epochs }, selectedKey) {
  const { heading, computeMean, formatValue } = getMeasure(dimension);
  const createLink = (/** @type {TrendRanking["rows"][number]} */ row) => createElement("a",
    { href: createViewUrl({ trend_key: row.key }), "aria-current": `${row.key === selectedKey}`, "data-key": row.key },
    ...createName(dimension, row));
  const describeChange = (/** @type {TrendRanking["rows"][number]} */ row) => {
    const previous = computeMean(row.previous, previous_published_epochs);
    if (!previous) {
      return previous_published_epochs > 0 ? "new" : "unknown";
    }
    const change = computeMean(row, published_epochs) - previous;
    return `${change < 0 ? "−" : "+"}${formatPercentage(Math.abs(change), previous)}`;
  };
  return createTable(rows, [
    ["Name", "name", createLink],
    [heading, "number", (row) => formatValue(computeMean(row, published_epochs))],
    ["Change", "number", describeChange],
  ], dimension === "asn" ? "None. Networks need an AS database in gateway.toml." : "None in this period.");
}

/** @param {TrendSeries} series */
function createChart(series) {
  const { heading, computeMean, formatValue } = getMeasure(series.dimension);
  const stepMs = STEP_MS[series.step];
  const bars = series.points.filter((point) => point.published_epochs > 0).map((point) => {
    const [startMs, value] = [Date.parse(point.time), computeMean(point, point.published_epochs)];
    const label = `${formatDateTime(point.time)}: ${formatValue(value)}`;
    return { startMs, endMs: startMs + stepMs, value, className: value > 0 ? "published" : "removed", label };
  });
  const startMs = Date.parse(series.points[0]?.time ?? series.since);
  const period = { startMs, endMs: startMs + Math.max(1, series.points.length) * stepMs };
  return [
    createElement("h3", "", ...createName(series.dimension, series)),
    createTimeChart({ title: heading, period, bars, formatValue }),
    createNote(`${heading}, for each ${series.step}. A gap has no published epoch. `,
      "The change in the table is from the equally long period before."),
  ];
}
