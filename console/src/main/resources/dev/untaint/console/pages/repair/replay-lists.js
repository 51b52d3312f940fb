// The tabs that each show one list of a replay's report.

import { createBadge, createCard } from "../../ui/layout.js";
import { createChoiceFilter } from "../../ui/list.js";
import {
  createCountColumn,
  createTextColumn,
  HANDLER_COLUMN,
  KEY_COLUMN,
  PRINCIPAL_COLUMN,
  REQUEST_COLUMN,
  REQUEST_COLUMNS,
  SERVICE_COLUMN,
} from "../../ui/table.js";
import { renderHandler, renderId, renderKeyLink, renderRequestLink, renderTime, renderValue } from "../../ui/text.js";
import { createReportStatusColumn } from "./held.js";
import { describeStop, STOP_REASONS } from "./honest.js";
import { createExplainColumn, createReportList } from "./lists.js";

const REQUEST_FILTERS = [
  { name: "principal", label: "Principal" },
  { name: "service", label: "Service" },
  { name: "handler", label: "Handler" },
];

/** @param {string} path @returns {Column<Api.Request>} */
function createCauseColumn(path) {
  return createExplainColumn(path, (row) => ({ request_id: row.request_id }));
}

/** @param {string} outcome @param {unknown} output */
function renderResponse(outcome, output) {
  return [outcome !== "ok" && [createBadge(outcome), " "], renderValue(output)];
}

/** @param {RepairContext} context */
export function renderReplayedTab(context) {
  /** @type {Column<Api.Request & {restored: boolean}>[]} */
  const columns = [...REQUEST_COLUMNS, { title: "Restored", render: (row) => (row.restored ? "yes" : "no") }];
  const restoredFilter = { name: "restored", label: "Restored", options: { "": "any", true: "yes", false: "no" } };
  const list = createReportList(context, [...REQUEST_FILTERS, restoredFilter], {
    path: `${context.path}/replayed`,
    columns,
    emptyText: "No request runs again.",
  });
  return createCard("Kept requests", "These run again on corrected values, or are restored.", list);
}

/** @param {RepairContext} context */
export function renderResponsesTab(context) {
  /** @type {Column<Api.ChangedResponse>[]} */
  const columns = [
    ...REQUEST_COLUMNS,
    { title: "Before the repair", render: (row) => renderResponse(row.outcome_before, row.output_before) },
    { title: "In the replay", render: (row) => renderResponse(row.outcome_after, row.output_after) },
  ];
  const failureFilter = {
    name: "newly_failed",
    label: "Now failing",
    options: { "": "any", true: "yes", false: "no" },
  };
  const list = createReportList(context, [...REQUEST_FILTERS, failureFilter], {
    path: `${context.path}/responses`,
    columns,
    emptyText: "No response changes.",
  });
  return createCard(
    "Changed responses",
    "These callers would have got another response. The repair does not tell them.",
    list,
  );
}

/** @param {RepairContext} context */
export function renderStoppedTab(context) {
  /** @type {Column<Api.StoppedRequest>[]} */
  const columns = [
    ...REQUEST_COLUMNS,
    { title: "Reason", render: describeStop },
    createCountColumn("Pass", "pass"),
    createCauseColumn(context.path),
  ];
  const filters = [...REQUEST_FILTERS, createChoiceFilter("reason", "Reason", Object.keys(STOP_REASONS))];
  const list = createReportList(context, filters, {
    path: `${context.path}/stopped`,
    columns,
    emptyText: "No request is stopped.",
  });
  return createCard("Stopped requests", "Honest requests that cannot run again, and are removed.", list);
}

/** @param {RepairContext} context */
export function renderPinnedWritesTab(context) {
  /** @type {Column<Api.PinnedWrite>[]} */
  const columns = [
    { title: "Kind", render: (row) => createBadge(row.marked ? "marked" : "tainted") },
    REQUEST_COLUMN,
    PRINCIPAL_COLUMN,
    SERVICE_COLUMN,
    KEY_COLUMN,
    createTextColumn("Field", "field"),
    { title: "Before the write", render: (row) => renderValue(row.before) },
    { title: "After the write", render: (row) => renderValue(row.after) },
  ];
  const filters = [
    { name: "service", label: "Service" },
    { name: "field", label: "Field" },
    { name: "marked", label: "Kind", options: { "": "any", true: "marked", false: "tainted" } },
  ];
  const list = createReportList(context, filters, {
    path: `${context.path}/pinned-writes`,
    columns,
    emptyText: "No removed request wrote a pinned field.",
  });
  return createCard("Pinned writes", "Writes of removed requests that stay, because their field is pinned.", list);
}

/** @param {RepairContext} context */
export function renderMovedTab(context) {
  /** @type {Column<Api.MovedRequest>[]} */
  const columns = [
    REQUEST_COLUMN,
    PRINCIPAL_COLUMN,
    HANDLER_COLUMN,
    {
      title: "Calls or sends to",
      render: (row) => renderHandler({ service: row.target_service, handler: row.target_handler }),
    },
    { title: "Key before", render: (row) => renderKeyLink({ service: row.target_service, key: row.key_before }) },
    { title: "Key in the replay", render: (row) => renderKeyLink({ service: row.target_service, key: row.key_after }) },
    createCauseColumn(context.path),
  ];
  const list = createReportList(context, REQUEST_FILTERS, {
    path: `${context.path}/moved`,
    columns,
    emptyText: "No request moves.",
  });
  return createCard(
    "Moved requests",
    "These requests reach another key in the replay, as after a renumbering. Later requests still name the old key.",
    list,
  );
}

/** @param {RepairContext} context */
export function renderNewChildrenTab(context) {
  /** @type {Column<Api.NewChild>[]} */
  const columns = [
    createReportStatusColumn(context.repair),
    { title: "Request", render: (row) => renderId(row.request_id) },
    { title: "Due at", render: (row) => renderTime(row.due_at) },
    PRINCIPAL_COLUMN,
    HANDLER_COLUMN,
    KEY_COLUMN,
    { title: "Sent by", render: (row) => renderRequestLink(row.parent_request_id) },
  ];
  const list = createReportList(
    context,
    [...REQUEST_FILTERS, createChoiceFilter("status", "Status", ["ran", "failed", "held"])],
    {
      path: `${context.path}/new-children`,
      columns,
      emptyText: "No child request is new.",
    },
  );
  return createCard(
    "New children",
    "Child requests that only the replay sends. One that is due before the commit runs in the replay. Any other is held for a release, which gives it another id. The worklist has those that are still held.",
    list,
  );
}
