// What a repair does to honest requests: a part of the summary, and three lists.

import { createBadge, createCard, createColumns, createDescriptionList, createNotice } from "../../ui/layout.js";
import { createChoiceFilter, createFilteredList } from "../../ui/list.js";
import {
  createCountColumn,
  createTable,
  createTextColumn,
  HANDLER_COLUMN,
  KEY_COLUMN,
  PRINCIPAL_COLUMN,
  REQUEST_COLUMN,
  REQUEST_COLUMNS,
  SERVICE_COLUMN,
} from "../../ui/table.js";
import { createLink, formatCount, formatQuantity, renderText, renderValue } from "../../ui/text.js";

/** @type {Record<string, string>} */
const STOP_REASONS = {
  not_resubmittable: "Its handler is not resubmittable",
  request_failed: "It had failed",
  call_interrupted: "A timeout, crash or overload had failed one of its calls",
  not_reproducible: "The code does not repeat its record",
  http_call: "It would need a new call over HTTP",
  pinned_field: "It would write a pinned field differently",
  limit_exceeded: "Its replay exceeded a limit",
  old_record_format: "An earlier release recorded it",
  still_running: "It had not ended",
  record_incomplete: "A record of it is missing",
};

const REQUEST_FILTERS = [
  { name: "principal", label: "Principal" },
  { name: "service", label: "Service" },
  { name: "handler", label: "Handler" },
];

/** @param {{reason: string}} stop */
export function describeStop({ reason }) {
  return STOP_REASONS[reason] ?? reason;
}

/** @param {Api.HonestSummary} honest @param {Api.Repair} repair */
function describeReplayable({ replayable }, repair) {
  if (replayable === null) return "A replay may keep some of them. Their service did not respond.";
  if (replayable === 0) return "A replay could run none of them again: their handlers are not resubmittable.";
  return `A replay could run up to ${formatCount(replayable)} of them again. ${repair.epoch === null ? "Plan again in the mode Replay." : "Resubmit restores them."}`;
}

/** @param {Api.HonestSummary} honest @param {RepairContext} context */
export function renderHonestRequests(honest, { repair, path }) {
  if (!repair.replay) {
    return (
      honest.lost > 0 &&
      createNotice(
        "warning",
        `This removal loses ${formatQuantity(honest.lost, "honest request")}. ${describeReplayable(honest, repair)}`,
      )
    );
  }
  /** @type {Column<(typeof honest.handlers)[0]>[]} */
  const handlerColumns = [
    HANDLER_COLUMN,
    createCountColumn("Kept", "kept"),
    createCountColumn("Other response", "changed_responses"),
  ];
  /** @type {Column<(typeof honest.stop_reasons)[0]>[]} */
  const stopColumns = [
    HANDLER_COLUMN,
    {
      title: "Reason",
      render: (row) =>
        createLink(describeStop(row), `${path}/stopped`, {
          service: row.service,
          handler: row.handler,
          reason: row.reason,
        }),
    },
    createCountColumn("Requests", "requests"),
  ];
  return createColumns(
    createCard(
      "Honest requests",
      "Kept requests are run again or restored. Corrected ones then write, send, emit or return something else.",
      createDescriptionList("metrics", {
        Kept: formatCount(honest.kept),
        Corrected: formatCount(honest.corrected),
        "Other response": createLink(formatCount(honest.changed_responses), `${path}/responses`),
        "Now failing": honest.failed > 0 && formatCount(honest.failed),
        Lost: createLink(formatCount(honest.lost), `${path}/stopped`),
      }),
      createTable(handlerColumns, honest.handlers, "No request runs again."),
    ),
    createCard(
      "Lost requests by reason",
      "These cannot run again, so they are removed.",
      createTable(stopColumns, honest.stop_reasons, "No honest request is lost."),
    ),
  );
}

/** @param {Api.Summary} summary @param {string} path */
export function renderPinNotices({ honest_requests: honest, changes, committed }, path) {
  const markedWrites = honest?.pinned_writes.filter((count) => count.marked) ?? [];
  const candidates = committed ? [] : (changes?.pin_candidates ?? []);
  return [
    markedWrites.map(({ service, field, writes }) =>
      createNotice(
        "warning",
        "The pin of ",
        renderText(`${service}/${field}`),
        ` keeps ${formatQuantity(writes, "marked write")}. `,
        createLink("Review the writes", `${path}/pinned-writes`, { service, field, marked: "true" }),
      ),
    ),
    candidates.map(({ service, field, tainted_requests: count }) =>
      createNotice(
        "info",
        "Worth pinning: ",
        renderText(`${service}/${field}`),
        ` hands out consecutive numbers, and taints ${formatQuantity(count, "request")}. If the outside world has those numbers, plan again with this pin.`,
      ),
    ),
  ];
}

/** @param {string} outcome @param {unknown} output */
function renderResponse(outcome, output) {
  return [outcome !== "ok" && [createBadge(outcome), " "], renderValue(output)];
}

/** @param {RepairContext} context */
export function renderResponsesTab(context) {
  /** @type {Column<Api.ChangedResponse>[]} */
  const columns = [
    ...REQUEST_COLUMNS,
    { title: "Before the repair", render: (row) => renderResponse(row.outcome_before, row.output_before) },
    { title: "In the replay", render: (row) => renderResponse(row.outcome_after, row.output_after) },
  ];
  const list = createFilteredList(context, REQUEST_FILTERS, {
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
  const columns = [...REQUEST_COLUMNS, { title: "Reason", render: describeStop }, createCountColumn("Pass", "pass")];
  const filters = [...REQUEST_FILTERS, createChoiceFilter("reason", "Reason", Object.keys(STOP_REASONS))];
  const list = createFilteredList(context, filters, {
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
  const list = createFilteredList(context, filters, {
    path: `${context.path}/pinned-writes`,
    columns,
    emptyText: "No removed request wrote a pinned field.",
  });
  return createCard("Pinned writes", "Writes of removed requests that stay, because their field is pinned.", list);
}
