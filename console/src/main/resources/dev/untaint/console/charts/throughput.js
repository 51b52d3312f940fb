// The application's live request rate. The server reports only the current rate, so the series is sampled here.

import { getJson } from "../lib/api.js";
import { createAsyncView } from "../ui/async-view.js";
import { createElement, createSvgElement } from "../ui/dom.js";
import { createCard, createNotice } from "../ui/layout.js";
import { formatCount, formatQuantity } from "../ui/text.js";
import { CHART_WIDTH, createChart, createLabel, createTimeAxis } from "./svg.js";

const MIN_WINDOW_MILLIS = 30_000;
const MAX_WINDOW_MILLIS = 300_000;

/** The line is interrupted where samples are further apart, as when another page was open. */
const MAX_SAMPLE_GAP_MILLIS = 5000;
const LEFT = 56;
const TOP = 22;
const BOTTOM = 180;

/** @type {{timeMillis: number, rate: number}[]} */
let samples = [];

/** When this tab first and last saw each repair being applied. @type {Map<string, {startMillis: number, endMillis: number | null}>} */
const repairIntervals = new Map();

/** @param {Pick<Api.Repair, "id" | "state">} repair */
export function recordRepairState({ id, state }) {
  const interval = repairIntervals.get(id);
  if (state === "done" || state === "planned") {
    if (interval) interval.endMillis ??= Date.now();
  } else if (state !== "tracing" && interval?.endMillis !== null) {
    repairIntervals.set(id, { startMillis: Date.now(), endMillis: null });
  }
}

/** Returns the next round number whose half is round too. @param {number} rate */
function roundUpRate(rate) {
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(10, rate)));
  return magnitude * ([1, 2, 4, 6, 8].find((factor) => factor * magnitude > rate) ?? 10);
}

/** @param {number} endMillis @param {string} repairId */
function createRateChart(endMillis, repairId) {
  const startMillis = Math.min(samples[0].timeMillis, endMillis - MIN_WINDOW_MILLIS);
  const maxRate = roundUpRate(Math.max(...samples.map((sample) => sample.rate)));
  /** @param {number} millis */
  const getX = (millis) =>
    LEFT + ((CHART_WIDTH - LEFT) * Math.max(0, millis - startMillis)) / (endMillis - startMillis);
  /** @param {number} rate */
  const getY = (rate) => BOTTOM - ((BOTTOM - TOP) * rate) / maxRate;
  const grid = [0, maxRate / 2, maxRate].map((rate) => [
    createSvgElement("line", { class: "grid", x1: LEFT, x2: CHART_WIDTH, y1: getY(rate), y2: getY(rate) }),
    createLabel(formatCount(rate), LEFT - 8, getY(rate), "end"),
  ]);
  const commands = samples.map(({ timeMillis, rate }, index) => {
    const isConnected = index > 0 && timeMillis - samples[index - 1].timeMillis < MAX_SAMPLE_GAP_MILLIS;
    return `${isConnected ? "L" : "M"}${getX(timeMillis)},${getY(rate)} h0`;
  });
  const interval = repairIntervals.get(repairId);
  const intervalEndX = getX(interval?.endMillis ?? endMillis);
  const band = interval &&
    intervalEndX > LEFT && [
      createSvgElement("rect", {
        class: "interval",
        x: getX(interval.startMillis),
        y: TOP,
        width: Math.max(2, intervalEndX - getX(interval.startMillis)),
        height: BOTTOM - TOP,
      }),
      createLabel(`repair ${repairId}`, intervalEndX, TOP - 10, "end"),
    ];
  const line = createSvgElement("path", { class: "rate", d: commands.join(" ") });
  return createChart(
    "Requests per second",
    BOTTOM + 26,
    grid,
    line,
    createTimeAxis(startMillis, endMillis, LEFT, CHART_WIDTH, BOTTOM + 16),
    band,
  );
}

/** @param {AbortSignal} signal @param {string} [repairId] a repair whose duration is shaded */
export function createThroughputView(signal, repairId = "") {
  /** @param {Api.Throughput} throughput */
  function renderSample({ requests_per_second: rate, calls_per_second: callRate, silent_shards: silentShardCount }) {
    const timeMillis = Date.now();
    samples = [...samples.filter((sample) => timeMillis - sample.timeMillis < MAX_WINDOW_MILLIS), { timeMillis, rate }];
    return [
      createElement(
        "p",
        {},
        createElement("b", { class: "figure" }, formatCount(rate)),
        ` requests/s, ${formatCount(callRate)} calls/s`,
      ),
      createRateChart(timeMillis, repairId),
      silentShardCount > 0 && createNotice("warning", `${formatQuantity(silentShardCount, "shard")} did not report.`),
    ];
  }
  return createCard(
    "Live throughput",
    null,
    createAsyncView(
      signal,
      () => getJson("/throughput", {}, signal),
      renderSample,
      () => true,
    ),
  );
}
