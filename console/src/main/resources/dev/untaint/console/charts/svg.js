// The elements that all charts share. Coordinates are in the units of the view box, which scales to the card's width.

import { createSvgElement } from "../ui/dom.js";

export const CHART_WIDTH = 620;

/** @param {string} description the chart's accessible name @param {number} height @param {...Content} content */
export function createChart(description, height, ...content) {
  return createSvgElement(
    "svg",
    { class: "chart", viewBox: `0 0 ${CHART_WIDTH} ${height}`, role: "img", "aria-label": description },
    content,
  );
}

/** @param {Content} text @param {number} x @param {number} y @param {"start" | "middle" | "end"} anchor */
export function createLabel(text, x, y, anchor) {
  return createSvgElement("text", { x, y, "text-anchor": anchor, "dominant-baseline": "middle" }, text);
}

/** @param {string} text */
export function createTooltip(text) {
  return createSvgElement("title", {}, text);
}

/** A shortened name has the full one as its tooltip. @param {string} name @param {number} maxLength */
export function shortenName(name, maxLength) {
  return name.length > maxLength ? [`${name.slice(0, maxLength - 1)}…`, createTooltip(name)] : name;
}

/** Labels both ends and the middle of a time axis. @param {number} startMillis @param {number} endMillis @param {number} left @param {number} right @param {number} y */
export function createTimeAxis(startMillis, endMillis, left, right, y) {
  const [from, to] = endMillis - startMillis > 43_200_000 ? [5, 16] : [11, 19];
  /** @param {number} millis */
  const formatTick = (millis) => `${new Date(millis).toISOString().slice(from, to).replace("T", " ")}Z`;
  return [
    createLabel(formatTick(startMillis), left, y, "start"),
    createLabel(formatTick((startMillis + endMillis) / 2), (left + right) / 2, y, "middle"),
    createLabel(formatTick(endMillis), right, y, "end"),
  ];
}

/** @param {number[]} values */
export function sumValues(values) {
  return values.reduce((sum, value) => sum + value, 0);
}
