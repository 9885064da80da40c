// SVG charts. Each stretches to the size that the style sheet gives it.

const HEIGHT = 100;
/** A short history leaves the left of a bar chart empty, instead of widening its bars. */
const MIN_BAR_COUNT = 30;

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
 * @param {string} className
 * @param {number} width
 * @param {Node[]} shapes
 */
function createChart(className, width, shapes) {
  const viewBox = `0 0 ${width} ${HEIGHT}`;
  return createShape("svg", { class: className, viewBox, preserveAspectRatio: "none" }, ...shapes);
}

/** @param {{fraction: number, className: string, label: string, href: string}[]} bars */
export function createBarChart(bars) {
  const width = Math.max(bars.length, MIN_BAR_COUNT);
  const shapes = bars.map(({ fraction, className, label, href }, index) => {
    const height = HEIGHT * Math.max(fraction, 0.04);
    const geometry = { x: width - bars.length + index + 0.1, y: HEIGHT - height, width: 0.8, height };
    // The whole column is the link, however short its bar. The keyboard has the buttons below the chart.
    const column = createShape("rect", { class: "column", x: geometry.x - 0.1, width: 1, height: HEIGHT });
    const bar = createShape("rect", { class: className, ...geometry });
    return createShape("a", { href, tabindex: -1 }, createShape("title", {}, label), column, bar);
  });
  return createChart("bars", width, shapes);
}

/**
 * Scales `values` from zero to their maximum.
 * @param {number[]} values
 */
export function createSparkline(values) {
  const maximum = Math.max(1, ...values);
  const points = values.map((value, index) => `${index},${HEIGHT * (1 - value / maximum)}`).join(" ");
  return createChart("sparkline", Math.max(1, values.length - 1), [createShape("polyline", { points })]);
}
