// The spread of taint over time: one histogram of tainted writes per service, in the order in which the taint arrived.

import { formatTime } from "../lib/time.js";
import { createSvgElement } from "../ui/dom.js";
import { createEmptyState } from "../ui/layout.js";
import { formatCount, formatQuantity } from "../ui/text.js";
import { CHART_WIDTH, createChart, createLabel, createTimeAxis, createTooltip, shortenName, sumValues } from "./svg.js";

/** The services with fewer writes share the last row. */
const MAX_ROW_COUNT = 12;
const MAX_NAME_LENGTH = 16;
const LEFT = 110;
const RIGHT = CHART_WIDTH - 70;
const MIN_ROW_HEIGHT = 24;
const MAX_ROW_HEIGHT = 64;
const PREFERRED_HEIGHT = 290;

/** @typedef {{service: string, writes: number[]}} Row */

/** @param {Row[]} services @returns {Row[]} */
function selectRows(services) {
  const rows = services
    .filter((row) => row.writes.some(Boolean))
    .sort((left, right) => sumValues(right.writes) - sumValues(left.writes));
  const others = rows.length > MAX_ROW_COUNT ? rows.splice(MAX_ROW_COUNT - 1) : [];
  rows.sort((left, right) => left.writes.findIndex(Boolean) - right.writes.findIndex(Boolean));
  if (others.length === 0) return rows;
  const writes = others[0].writes.map((_, index) => sumValues(others.map((row) => row.writes[index])));
  return [...rows, { service: `${others.length} others`, writes }];
}

/** @param {Api.Timeline} timeline */
export function createTimelineChart(timeline) {
  const rows = selectRows(timeline.services);
  if (rows.length === 0) return createEmptyState("The requests wrote nothing.");
  const bucketCount = Math.max(...rows.map((row) => row.writes.length));
  const bucketWidth = (RIGHT - LEFT) / bucketCount;
  const rowHeight = Math.min(MAX_ROW_HEIGHT, Math.max(MIN_ROW_HEIGHT, PREFERRED_HEIGHT / rows.length));
  /** @param {number} bucketIndex */
  const getStartMillis = (bucketIndex) => Date.parse(timeline.start) + bucketIndex * timeline.bucket_seconds * 1000;
  const histograms = rows.map(({ service, writes }, rowIndex) => {
    const baseline = (rowIndex + 1) * rowHeight;
    const peak = Math.max(...writes);
    const bars = writes.map((count, index) => {
      const height = Math.max(1.5, ((rowHeight - 6) * count) / peak);
      const bounds = { x: LEFT + index * bucketWidth, y: baseline - height, width: bucketWidth * 0.85, height };
      const tooltip = createTooltip(
        `${service}: ${formatQuantity(count, "write")} from ${formatTime(getStartMillis(index))}`,
      );
      return count > 0 && createSvgElement("rect", { class: "taint", ...bounds }, tooltip);
    });
    return [
      createSvgElement("line", { class: "grid", x1: 0, x2: CHART_WIDTH, y1: baseline, y2: baseline }),
      createLabel(shortenName(service, MAX_NAME_LENGTH), 0, baseline - 10, "start"),
      bars,
      createLabel(formatCount(sumValues(writes)), CHART_WIDTH, baseline - 10, "end"),
    ];
  });
  const height = rows.length * rowHeight;
  const axis = createTimeAxis(getStartMillis(0), getStartMillis(bucketCount), LEFT, RIGHT, height + 14);
  return createChart("Tainted writes per service over time", height + 24, histograms, axis);
}
