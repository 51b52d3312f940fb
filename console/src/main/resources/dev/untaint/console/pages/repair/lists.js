// The tabs that each show one list of a repair's report.

import { recordReview, replaceReview } from "../../lib/review.js";
import { createAsyncView, createSlot } from "../../ui/async-view.js";
import { createBadge, createCard } from "../../ui/layout.js";
import { createChoiceFilter, createFilteredList } from "../../ui/list.js";
import {
  createTextColumn,
  EFFECT_COLUMNS,
  KEY_COLUMN,
  PRINCIPAL_COLUMN,
  REQUEST_COLUMNS,
  SERVICE_COLUMN,
  TIME_COLUMN,
} from "../../ui/table.js";
import { createLink, renderValue } from "../../ui/text.js";
import { createReportStatusColumn } from "./held.js";
import { computeSummary, createPreviewToolbar } from "./report.js";

const SERVICE_FILTER = { name: "service", label: "Service" };
const PAIRED_EFFECT_STATUSES = ["unchanged", "changed", "held"];
const PLANNED_EFFECT_STATUSES = [
  "pending",
  "compensable",
  "irreversible",
  "unknown",
  "not_evaluated",
  ...PAIRED_EFFECT_STATUSES,
];
const FINAL_EFFECT_STATUSES = [
  "cancelled",
  "compensated",
  "irreversible",
  "unknown",
  "compensation_failed",
  ...PAIRED_EFFECT_STATUSES,
  "reconciliation_failed",
];

/** @template Row @param {string} path @param {(row: Row) => Query} getQuery @returns {Column<Row>} */
export function createExplainColumn(path, getQuery) {
  return { title: "Cause", render: (row) => createLink("Explain", `${path}/explain`, getQuery(row), "label") };
}

/**
 * The pages of a plan's list are as old as its preview, so they show that time and offer a refresh.
 * @template Row @param {RepairContext} context @param {Field[]} filters
 * @param {import("../../ui/list.js").ListOptions<Row>} options
 */
export function createReportList(context, filters, options) {
  const { repair, path } = context;
  if (repair.epoch !== null) return createFilteredList(context, filters, options);
  const changes = new EventTarget();
  const refreshStatus = createSlot(context.signal);
  /** @param {AbortSignal} signal */
  const computePreview = (signal) =>
    computeSummary(path, signal, ({ requests, committed }) => committed || requests !== null);
  /** @param {Api.Summary} summary */
  function showNewPreview(summary) {
    replaceReview(repair, summary);
    changes.dispatchEvent(new Event("change"));
    return null;
  }
  const refreshPreview = () =>
    refreshStatus.show((signal) => createAsyncView(signal, () => computePreview(signal), showNewPreview));
  /** @param {Api.Page<Row>} page */
  function renderPageHeader({ as_of: asOf, total, default_max_tainted_requests: defaultBound }) {
    // Only the list of requests has a default bound.
    if (defaultBound !== undefined)
      recordReview(repair, { asOf: String(asOf), requestCount: Number(total), defaultBound });
    return createPreviewToolbar(asOf, refreshPreview);
  }
  const emptyText = `${options.emptyText.slice(0, -1)} as of this preview.`;
  return [
    createFilteredList(context, filters, { ...options, emptyText, renderPageHeader }, changes),
    refreshStatus.element,
  ];
}

/** @param {RepairContext} context */
export function renderRequestsTab(context) {
  /** @type {Column<Api.Member>[]} */
  const columns = [
    { title: "Kind", render: (row) => createBadge(row.marked ? "marked" : "tainted") },
    ...REQUEST_COLUMNS,
    createExplainColumn(context.path, (row) => ({ request_id: row.request_id })),
  ];
  const filters = [
    SERVICE_FILTER,
    { name: "handler", label: "Handler" },
    { name: "marked", label: "Kind", options: { "": "any", true: "marked", false: "tainted" } },
  ];
  const list = createReportList(context, filters, {
    path: `${context.path}/requests`,
    columns,
    emptyText: "No request is removed.",
  });
  const description = context.repair.replay
    ? [
        "The requests that the replay removes. Tainted ones are stopped, or are child requests that are no longer sent.",
        context.repair.target_repair_id != null && " Kept has the restored ones.",
      ]
    : "Marked requests were selected. Tainted ones depended on them. Both are undone.";
  return createCard("Requests", description, list);
}

/** @param {RepairContext} context */
export function renderChangesTab(context) {
  /** @type {Column<Api.Change>[]} */
  const columns = [
    SERVICE_COLUMN,
    KEY_COLUMN,
    createTextColumn("Field", "field"),
    { title: "Before the repair", render: (row) => renderValue(row.before) },
    { title: "After the repair", render: (row) => renderValue(row.after) },
    createExplainColumn(context.path, ({ service, key, field }) => ({ service, key, field })),
  ];
  const list = createReportList(context, [SERVICE_FILTER, { name: "key", label: "Key" }], {
    path: `${context.path}/changes`,
    columns,
    emptyText: "No field changes.",
  });
  return createCard("Changes", "Every field whose value the repair changes.", list);
}

/** @param {RepairContext} context */
export function renderEffectsTab(context) {
  const isCommitted = context.repair.epoch !== null;
  const statusFilter = createChoiceFilter(
    "status",
    "Status",
    isCommitted ? FINAL_EFFECT_STATUSES : PLANNED_EFFECT_STATUSES,
  );
  const list = createReportList(context, [SERVICE_FILTER, { name: "type", label: "Type" }, statusFilter], {
    path: `${context.path}/effects`,
    columns: [createReportStatusColumn(context.repair), ...EFFECT_COLUMNS],
    emptyText: "The requests emitted no effect.",
  });
  const description = isCommitted
    ? "Irreversible, unknown, changed, held and failed effects are on the worklist, with their releases and sign-offs."
    : "The repair cancels pending effects and compensates compensable ones. Irreversible, changed and held ones go on the worklist.";
  return createCard("Effects", description, list);
}

/** @param {RepairContext} context */
export function renderViolationsTab(context) {
  /** @type {Column<Api.Violation>[]} */
  const columns = [
    SERVICE_COLUMN,
    KEY_COLUMN,
    createTextColumn("Rule", "rule"),
    {
      title: "Values",
      render: ({ service, key }) =>
        key !== null && createLink("Show changes", `${context.path}/changes`, { service, key }, "label"),
    },
  ];
  const list = createReportList(context, [SERVICE_FILTER], {
    path: `${context.path}/violations`,
    columns,
    emptyText: "No key breaks a rule.",
  });
  return createCard(
    "Broken rules",
    "Keys whose repaired values break a rule of their service, such as a negative balance.",
    list,
  );
}

/** @param {RepairContext} context */
export function renderLostRepliesTab(context) {
  const list = createReportList(context, [SERVICE_FILTER, { name: "principal", label: "Principal" }], {
    path: `${context.path}/lost-replies`,
    columns: REQUEST_COLUMNS,
    emptyText: "No reply was lost.",
  });
  return createCard("Lost replies", "These calls of kept requests got no reply from a corrupted service.", list);
}

/** @param {RepairContext} context */
export function renderExposedTab(context) {
  /** @type {Column<Api.Request>[]} */
  const columns = [createTextColumn("Query", "request_id"), TIME_COLUMN, PRINCIPAL_COLUMN];
  const list = createReportList(context, [{ name: "principal", label: "Principal" }], {
    path: `${context.path}/exposed`,
    columns,
    emptyText: "No query was served a corrupted value.",
  });
  return createCard(
    "Exposed queries",
    "These callers saw a corrupted value. What they did with it outside the system is not tracked.",
    list,
  );
}
