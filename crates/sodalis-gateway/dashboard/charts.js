// SVG charts. Their coordinates are percentages, so each has the size that the style sheet gives it.

import { createElement } from "./dom.js";

/** @typedef {{startMs: number, endMs: number}} Period */
/** @typedef {Period & {value: number, className: string, label: string, href?: string}} Bar */

const [MINUTE_MS, HOUR_MS, DAY_MS] = [60_000, 3_600_000, 86_400_000];
const TICK_STEPS_MS = [
  ...[1, 2, 5, 10, 15, 30].map((count) => count * MINUTE_MS),
  ...[1, 2, 4, 6, 12].map((count) => count * HOUR_MS),
  ...[1, 2, 7, 14].map((count) => count * DAY_MS),
];
/** This many labels fit on a phone. */
const MAX_TICK_COUNT = 6;
/** In percent of the chart's width, so that a label is not cut off. */
const TICK_MARGIN = 4;
/** In percent of the chart's height and width, so that nothing is invisible. */
const [MIN_BAR_HEIGHT, MIN_SPAN_WIDTH] = [3, 0.75];

/**
 * @param {string} tagName
 * @param {Record<string, string | number>} attributes
 * @param {(Node | string)[]} children
 */
function createShape(tagName, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tagName);
  for (const [name, value] of Object.entries(attributes)) {
    shape.setAttribute(name, String(value));
  }
  shape.append(...children);
  return shape;
}

/**
 * Returns the position of `timeMs` in percent of the width.
 * @param {Period} period
 * @param {number} timeMs
 */
function computeX({ startMs, endMs }, timeMs) {
  return 100 * Math.min(1, Math.max(0, (timeMs - startMs) / (endMs - startMs)));
}

/**
 * Returns the round times inside `period`, in UTC.
 * @param {Period} period
 */
function listTicks(period) {
  const { startMs, endMs } = period;
  const stepMs = TICK_STEPS_MS.find((step) => (endMs - startMs) / step <= MAX_TICK_COUNT);
  const start = new Date(startMs);
  const monthStep = Math.ceil((endMs - startMs) / (30 * DAY_MS) / (MAX_TICK_COUNT - 1));
  return Array.from({ length: MAX_TICK_COUNT + 1 }, (_, index) => {
    const timeMs = stepMs
      ? (Math.ceil(startMs / stepMs) + index) * stepMs
      : Date.UTC(start.getUTCFullYear(), start.getUTCMonth() + 1 + index * monthStep);
    const text = new Date(timeMs).toISOString();
    const label = !stepMs ? text.slice(0, 7) : timeMs % DAY_MS === 0 ? text.slice(5, 10) : text.slice(11, 16);
    return { x: computeX(period, timeMs), label };
  }).filter(({ x }) => x > TICK_MARGIN && x < 100 - TICK_MARGIN);
}

/**
 * Returns the lowest of 1, 2, 5, 10, 20 and so on, or of their fractions, that is at least `value`.
 * @param {number} value
 */
function roundUpLimit(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return value > 0 ? magnitude * ([1, 2, 5].find((factor) => factor * magnitude >= value) ?? 10) : 0;
}

/**
 * Returns a chart with a time axis. A bar with a negative value points downwards.
 * @param {object} chart
 * @param {string} chart.title For screen readers.
 * @param {Period} chart.period
 * @param {Bar[]} chart.bars
 * @param {(value: number) => string} chart.formatValue
 * @param {{name: string, className: string, spans: (Period & {label: string})[]}[]} [chart.lanes] Rows below the bars.
 */
export function createTimeChart({ title, period, bars, formatValue, lanes = [] }) {
  const values = bars.map(({ value }) => value);
  const [highest, lowest] = [Math.max(0, ...values), Math.min(0, ...values)];
  const top = roundUpLimit(Math.max(highest, -lowest / 4)) || 1;
  const bottom = lowest < 0 ? -roundUpLimit(Math.max(-lowest, highest / 4)) : 0;
  const computeY = (/** @type {number} */ value) => 100 * (top - value) / (top - bottom);
  const [ticks, levels] = [listTicks(period), [...new Set([top, 0, bottom])]];
  const createBar = (/** @type {Bar} */ { startMs, endMs, value, className, label, href }) => {
    const x = computeX(period, startMs);
    const width = computeX(period, endMs) - x;
    const height = Math.max(Math.abs(computeY(value) - computeY(0)), MIN_BAR_HEIGHT);
    const y = computeY(0) - (value < 0 ? 0 : height);
    const geometry = { x: `${x + width / 10}%`, width: `${0.8 * width}%`, y: `${y}%`, height: `${height}%` };
    const shapes = [createShape("title", {}, label), createShape("rect", { class: className, ...geometry })];
    // The whole column is the link, however short its bar. The keyboard has the buttons below the chart.
    const column = createShape("rect", { class: "column", x: `${x}%`, width: `${width}%`, height: "100%" });
    return href ? createShape("a", { href, tabindex: -1 }, column, ...shapes) : createShape("g", {}, ...shapes);
  };
  const createSpan = (/** @type {Period & {label: string}} */ { startMs, endMs, label }) => {
    const x = Math.min(computeX(period, startMs), 100 - MIN_SPAN_WIDTH);
    const width = Math.max(computeX(period, endMs) - x, MIN_SPAN_WIDTH);
    return createShape("rect", { x: `${x}%`, width: `${width}%`, height: "100%", rx: 2 }, createShape("title", {}, label));
  };
  return createElement("div", "chart",
    createShape("svg", { class: "value-axis" }, ...levels.map((level) =>
      createShape("text", { x: "90%", y: `${computeY(level)}%` }, formatValue(Math.abs(level))))),
    createShape("svg", { class: "bars", role: "img", "aria-label": title },
      ...ticks.map(({ x }) => createShape("line", { x1: `${x}%`, x2: `${x}%`, y2: "100%" })),
      ...levels.map((level) => createShape("line", { x2: "100%", y1: `${computeY(level)}%`, y2: `${computeY(level)}%` })),
      ...bars.map(createBar)),
    ...lanes.map(({ name, className, spans }) => createShape("svg", { class: `lane ${className}` },
      ...spans.map(createSpan), createShape("text", { x: 6, y: "50%" }, name))),
    createElement("span", "time-zone", "UTC"),
    createShape("svg", { class: "time-axis" }, ...ticks.map(({ x, label }) =>
      createShape("text", { x: `${x}%`, y: "50%" }, label))));
}

/**
 * Scales `values` from zero to their maximum.
 * @param {number[]} values
 */
export function createSparkline(values) {
  const maximum = Math.max(1, ...values);
  const points = values.map((value, index) => `${index},${100 * (1 - value / maximum)}`).join(" ");
  const viewBox = `0 0 ${Math.max(1, values.length - 1)} 100`;
  const line = createShape("polyline", { points });
  return createShape("svg", { class: "sparkline", viewBox, preserveAspectRatio: "none" }, line);
}
