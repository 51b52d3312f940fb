import { createThroughputView } from "../charts/throughput.js";
import { getJson, getJsonLines } from "../lib/api.js";
import { createAsyncView } from "../ui/async-view.js";
import {
  createBadge,
  createCard,
  createColumns,
  createDescriptionList,
  createHeading,
  createNotice,
} from "../ui/layout.js";
import { createCountColumn, createTable } from "../ui/table.js";
import { createLink, formatCount, formatQuantity, renderText, renderTime } from "../ui/text.js";
import { describeHeld } from "./contain.js";
import { createLogNodesView, createProcessesView } from "./placement.js";
import { describeSelector } from "./repair/header.js";

/** @type {Column<Api.Repair>[]} */
const REPAIR_COLUMNS = [
  { title: "Repair", render: (repair) => createLink(`Repair ${repair.id}`, `/repairs/${repair.id}`, {}, "label") },
  { title: "State", render: (repair) => createBadge(repair.state) },
  { title: "Mode", render: (repair) => renderText(repair.mode) },
  { title: "Selection", render: describeSelector },
  createCountColumn("Marked", "marked_requests"),
  {
    title: "Removed",
    isNumeric: true,
    render: (repair) => formatCount(repair.state === "cancelled" ? null : repair.tainted_requests),
  },
  { title: "Created", render: (repair) => renderTime(repair.created_at) },
];

/** @param {Api.Repair[]} repairs */
function renderRepairs(repairs) {
  const newestFirst = repairs.toSorted((left, right) => Number(right.id) - Number(left.id));
  return createTable(
    REPAIR_COLUMNS,
    newestFirst,
    "No repair yet. Find the malicious requests, contain their principal, and select them.",
  );
}

/** @param {Api.ClusterStatus} status */
function renderCluster(status) {
  return [
    status.down_shards.length === 0
      ? createNotice("success", "All shards are up.")
      : createNotice("danger", `Shards down: ${status.down_shards.join(", ")}`),
    createDescriptionList("properties", {
      Coordinator: renderText(status.coordinator),
      "Pending child requests": formatCount(status.pending_sends),
      "Pending effects": formatCount(status.pending_effects),
    }),
  ];
}

/** @param {Api.Containments} status */
function renderContainments(status) {
  const { containments } = status;
  const text = `${formatQuantity(containments.length, "principal")} contained. ${describeHeld(status)} `;
  const outageText = status.all_effects_held && "All effects wait for a trace. ";
  return containments.length > 0 && createNotice("warning", text, outageText, createLink("Review", "/contain"));
}

/** @param {PageContext} context */
export function renderOverviewPage({ signal, isOperator }) {
  const steps = [
    createLink("1. Find requests", "/find", {}, "button primary"),
    createLink("2. Contain a principal", "/contain", {}, "button"),
    createLink("3. Select and plan a repair", "/select", {}, "button"),
  ];
  return [
    createHeading("Overview", "No data changes until an operator applies a plan.", isOperator && steps),
    createCard(
      "Repairs",
      null,
      createAsyncView(
        signal,
        () => getJsonLines("/repairs", {}, signal),
        renderRepairs,
        () => true,
      ),
    ),
    createColumns(
      createThroughputView(signal),
      createCard(
        "Cluster",
        null,
        createLogNodesView(signal),
        createProcessesView(signal),
        createAsyncView(
          signal,
          () => getJson("/status", {}, signal),
          renderCluster,
          () => true,
        ),
        createAsyncView(
          signal,
          () => getJson("/containments", {}, signal),
          renderContainments,
          () => true,
        ),
      ),
    ),
  ];
}
