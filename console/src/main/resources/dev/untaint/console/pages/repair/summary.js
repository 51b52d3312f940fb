import { createFlowChart } from "../../charts/flows.js";
import { createTimelineChart } from "../../charts/timeline.js";
import { formatDuration } from "../../lib/time.js";
import { createSlot } from "../../ui/async-view.js";
import { createCard, createColumns, createLoadingState } from "../../ui/layout.js";
import {
  createCountColumn,
  createCountLinkColumn,
  createTable,
  createTextColumn,
  KEY_COLUMN,
  SERVICE_COLUMN,
} from "../../ui/table.js";
import { createLink, formatCount, renderHandler, renderText } from "../../ui/text.js";
import { createReportStatusColumn, createStillHeldView, describeHeldCounts, renderHeldCounts } from "./held.js";
import { renderHonestRequests, renderNewChildren } from "./honest.js";
import { createReportView } from "./report.js";

/** @param {Api.RequestSummary} requests */
function renderSpread({ timeline, flows }) {
  return createColumns(
    createCard(
      "Spread over time",
      `Tainted writes per ${formatDuration(timeline.bucket_seconds)}, and in total. Each row has its own scale.`,
      createTimelineChart(timeline),
    ),
    createCard("Spread between services", "Requests on the left tainted those on the right.", createFlowChart(flows)),
  );
}

/** @param {Api.RequestSummary} requests @param {string} path */
function renderHandlers({ handlers }, path) {
  /** @type {Column<(typeof handlers)[0]>[]} */
  const columns = [
    {
      title: "Handler",
      render: (row) =>
        row.requests === 0
          ? renderHandler(row)
          : createLink(renderHandler(row), `${path}/requests`, { service: row.service, handler: row.handler }),
    },
    createCountLinkColumn(
      "Marked",
      (row) => row.marked_requests,
      `${path}/requests`,
      ({ service, handler }) => ({ service, handler, marked: "true" }),
    ),
    createCountLinkColumn(
      "Requests",
      (row) => row.requests,
      `${path}/requests`,
      ({ service, handler }) => ({ service, handler }),
    ),
    createCountColumn("Writes", "writes"),
  ];
  const rows = handlers.toSorted((left, right) => right.requests - left.requests || right.writes - left.writes);
  return createCard(
    "Requests by handler",
    "The requests that are removed. They count by their root calls. Writes count every call.",
    createTable(columns, rows, "No request."),
  );
}

/** @param {Api.ChangeSummary} changes @param {string} path */
function renderTopFields({ top_fields: rows }, path) {
  /** @type {Column<(typeof rows)[0]>[]} */
  const columns = [
    SERVICE_COLUMN,
    KEY_COLUMN,
    {
      title: "Field",
      render: ({ service, key, field }) => createLink(renderText(field), `${path}/explain`, { service, key, field }),
    },
    createCountColumn("Requests tainted", "tainted_requests"),
  ];
  return createCard(
    "Fields that spread the most taint",
    "Open a field to see how it was tainted.",
    createTable(columns, rows, "No request read a tainted field."),
  );
}

/** @param {Api.ChangeSummary} changes @param {Api.Repair} repair @param {string} path */
function renderChangeCounts({ services, effects }, repair, path) {
  /** @type {Column<(typeof services)[0]>[]} */
  const serviceColumns = [
    { title: "Service", render: ({ service }) => createLink(service, `${path}/changes`, { service }) },
    createCountLinkColumn(
      "Fields",
      (row) => row.fields,
      `${path}/changes`,
      ({ service }) => ({ service }),
    ),
    createCountColumn("Absent before", "added_fields"),
  ];
  /** @type {Column<(typeof effects)[0]>[]} */
  const effectColumns = [
    SERVICE_COLUMN,
    createTextColumn("Type", "type"),
    createReportStatusColumn(repair),
    {
      title: "Effects",
      isNumeric: true,
      render: ({ service, type, status, count }) =>
        createLink(formatCount(count), `${path}/effects`, { service, type, status }),
    },
  ];
  return createColumns(
    createCard("Effects by type", null, createTable(effectColumns, effects, "The requests emitted no effect.")),
    createCard(
      "Changed fields by service",
      services.some((row) => row.added_fields > 0)
        ? "The repair adds fields that are absent now. Check that none was deleted on purpose."
        : null,
      createTable(
        serviceColumns,
        services.toSorted((left, right) => right.fields - left.fields),
        "No field changes.",
      ),
    ),
  );
}

/** @param {RepairContext} context */
export function renderSummaryTab(context) {
  const { path } = context;
  const stillHeld = createSlot(context.signal);
  /** @param {import("./report.js").Report} report */
  function renderSummary(report) {
    const { requests, changes, honest_requests: honest, ready, committed, repair } = report;
    if (committed && describeHeldCounts(report) !== null && !stillHeld.element.hasChildNodes())
      stillHeld.show((signal) => createStillHeldView(path, signal));
    return [
      honest && repair.replay && renderHonestRequests(honest, path),
      createColumns(renderHeldCounts(report, path), honest && renderNewChildren(honest, repair, path)),
      requests && !repair.replay && renderSpread(requests),
      changes && renderChangeCounts(changes, repair, path),
      createColumns(requests && renderHandlers(requests, path), changes && renderTopFields(changes, path)),
      !ready && createLoadingState(requests ? "Counting the exposed queries…" : "Computing the report…"),
    ];
  }
  return [stillHeld.element, createReportView(context, renderSummary)];
}
