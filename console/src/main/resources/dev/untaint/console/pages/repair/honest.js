// The parts of a summary that say what a repair does to honest requests.

import { createCard, createColumns, createDescriptionList, createNotice } from "../../ui/layout.js";
import { createCountLinkColumn, createTable, HANDLER_COLUMN } from "../../ui/table.js";
import { createLink, formatCount, formatQuantity, renderText, renderTime } from "../../ui/text.js";
import { createReportStatusColumn } from "./held.js";

/** @type {Record<string, string>} */
export const STOP_REASONS = {
  not_resubmittable: "Its handler is not resubmittable",
  request_failed: "It had failed",
  call_interrupted: "A timeout, crash or overload had failed one of its calls",
  not_reproducible: "No deployed version of the handler reproduces it",
  http_call: "It would need a new call over HTTP",
  pinned_field: "It would write a pinned field differently",
  limit_exceeded: "Its replay exceeded a limit",
  old_record_format: "An earlier release recorded it",
  seed_missing: "An earlier release did not record its random seed",
  cause_changed: "An effect caused it, and the corrected history lacks or changes that effect",
  withheld_emit: "An earlier release has recorded it without an emit that was deferred or listed",
  still_running: "It had not ended",
  record_incomplete: "A record of it is missing",
};

/** @param {{reason: string}} stop */
export function describeStop({ reason }) {
  return STOP_REASONS[reason] ?? reason;
}

/** @param {Api.HonestSummary} honest @param {Api.Repair} repair */
function describeReplayable({ replayable }, repair) {
  if (replayable === null) return "A replay may keep some of them. Their service did not respond.";
  if (replayable === 0) return "A replay would keep none of them: their handlers are not resubmittable.";
  return `A replay would keep up to ${formatCount(replayable)} of them. ${repair.epoch === null ? "Plan again in the mode Replay." : "Resubmit restores them."}`;
}

/** Says how much honest work the repair keeps and loses. @param {import("./report.js").Report} report @param {string} path */
export function renderHonestTotals({ honest_requests: honest, repair, restorations }, path) {
  if (honest === null) return null;
  if (!repair.replay) {
    const loss = createLink(formatQuantity(honest.lost, "honest request"), `${path}/requests`, { marked: "false" });
    return (
      honest.lost > 0 &&
      restorations.length === 0 &&
      createNotice("warning", "This removal loses ", loss, `. ${describeReplayable(honest, repair)}`)
    );
  }
  return createCard(
    repair.mode === "revert" ? "Honest and marked requests" : "Honest requests",
    "Kept requests run again or are restored. Corrected ones then write, send, emit or return something else.",
    createDescriptionList("metrics", {
      Kept: createLink(formatCount(honest.kept), `${path}/replayed`),
      Restored:
        repair.target_repair_id != null &&
        createLink(formatCount(repair.replay.restored_requests), `${path}/replayed`, { restored: "true" }),
      Corrected: formatCount(honest.corrected),
      "Other response": createLink(formatCount(honest.changed_responses), `${path}/responses`),
      "Now failing":
        honest.failed > 0 && createLink(formatCount(honest.failed), `${path}/responses`, { newly_failed: "true" }),
      Moved: honest.moved > 0 && createLink(formatCount(honest.moved), `${path}/moved`),
      Lost: createLink(formatCount(honest.lost), `${path}/stopped`),
    }),
  );
}

/** @param {Api.HonestSummary} honest @param {string} path that of a replay */
export function renderHonestRequests(honest, path) {
  /** @type {Column<(typeof honest.handlers)[0]>[]} */
  const handlerColumns = [
    HANDLER_COLUMN,
    createCountLinkColumn(
      "Kept",
      (row) => row.kept,
      `${path}/replayed`,
      ({ service, handler }) => ({ service, handler }),
    ),
    {
      title: "Other response",
      isNumeric: true,
      render: ({ service, handler, changed_responses: count }) =>
        createLink(formatCount(count), `${path}/responses`, { service, handler }),
    },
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
    { title: "Period", render: (row) => [renderTime(row.from), " to ", renderTime(row.to)] },
    createCountLinkColumn(
      "Requests",
      (row) => row.requests,
      `${path}/stopped`,
      ({ service, handler, reason }) => ({ service, handler, reason }),
    ),
  ];
  return createColumns(
    createCard(
      "Kept requests by handler",
      "These run again on corrected values, or are restored.",
      createTable(handlerColumns, honest.handlers, "No request runs again."),
    ),
    createCard(
      "Lost requests by reason",
      "These cannot run again, so they are removed.",
      createTable(stopColumns, honest.stop_reasons, "No honest request is lost."),
    ),
  );
}

/** @param {Api.Summary & {repair: Api.Repair}} summary @param {string} path */
export function renderPinNotices({ honest_requests: honest, committed, repair }, path) {
  const usedPins = honest?.pinned_writes.map(({ service, field }) => `${service}/${field}`);
  const unusedPins = committed || !usedPins ? [] : (repair.pins ?? []).filter((name) => !usedPins.includes(name));
  const markedWrites = honest?.pinned_writes.filter((count) => count.marked) ?? [];
  const pin = committed ? null : honest?.proposed_pin;
  return [
    unusedPins.map((name) =>
      createNotice("warning", "No removed request writes the pinned field ", renderText(name), ". Check its name."),
    ),
    markedWrites.map(({ service, field, writes }) =>
      createNotice(
        "warning",
        "The pin of ",
        renderText(`${service}/${field}`),
        ` keeps ${formatQuantity(writes, "marked write")}. `,
        createLink("Review the writes", `${path}/pinned-writes`, { service, field, marked: "true" }),
      ),
    ),
    pin &&
      createNotice(
        "warning",
        "The field ",
        renderText(`${pin.service}/${pin.field}`),
        ` moves ${formatQuantity(pin.requests, "request")} to other keys. If the outside world has its values, plan again with this pin. `,
        createLink("Review the requests", `${path}/moved`),
      ),
  ];
}

/** @param {Api.HonestSummary} honest @param {Api.Repair} repair @param {string} path */
export function renderNewChildren({ new_children: rows }, repair, path) {
  /** @type {Column<(typeof rows)[0]>[]} */
  const columns = [
    HANDLER_COLUMN,
    createReportStatusColumn(repair),
    {
      title: "Requests",
      isNumeric: true,
      render: ({ service, handler, status, requests }) =>
        createLink(formatCount(requests), `${path}/new-children`, { service, handler, status }),
    },
  ];
  return (
    rows.length > 0 &&
    createCard("New children by handler", "Only the replay sends these.", createTable(columns, rows, ""))
  );
}
