// Tables, and the columns that several of them share.

import { createElement } from "./dom.js";
import { createBadge, createEmptyState } from "./layout.js";
import {
  createLink,
  formatCount,
  renderHandler,
  renderId,
  renderKeyLink,
  renderMuted,
  renderPrincipalLink,
  renderRequestLink,
  renderText,
  renderTime,
  renderValue,
} from "./text.js";

/** @template Row @param {Column<Row>[]} columns @param {Row[]} rows @param {Content} emptyText */
export function createTable(columns, rows, emptyText) {
  if (rows.length === 0) return createEmptyState(emptyText);
  const headers = columns.map((column) =>
    createElement("th", { scope: "col", class: column.isNumeric && "numeric" }, column.title),
  );
  const body = rows.map((row) =>
    createElement(
      "tr",
      {},
      columns.map((column) => createElement("td", { class: column.isNumeric && "numeric" }, column.render(row))),
    ),
  );
  const table = createElement(
    "table",
    {},
    createElement("thead", {}, createElement("tr", {}, headers)),
    createElement("tbody", {}, body),
  );
  return createElement("div", { class: "table" }, table);
}

/** @template {string} M @param {string} title @param {M} member @returns {Column<Record<M, string | null>>} */
export function createTextColumn(title, member) {
  return { title, render: (row) => renderText(row[member]) };
}

/** @template {string} M @param {string} title @param {M} member @returns {Column<Record<M, number | null>>} */
export function createCountColumn(title, member) {
  return { title, render: (row) => formatCount(row[member]), isNumeric: true };
}

/**
 * A count that links to its rows in the list at path.
 * @template Row @param {string} title @param {(row: Row) => number} getCount @param {string} path
 * @param {(row: Row) => Query} getQuery @returns {Column<Row>}
 */
export function createCountLinkColumn(title, getCount, path, getQuery) {
  return { title, render: (row) => createLink(formatCount(getCount(row)), path, getQuery(row)), isNumeric: true };
}

export const SERVICE_COLUMN = createTextColumn("Service", "service");

/** @type {Column<{service: string | null, key: string | null}>} */
export const KEY_COLUMN = { title: "Key", render: renderKeyLink };

/** @type {Column<{status: string}>} */
export const STATUS_COLUMN = { title: "Status", render: (row) => createBadge(row.status) };

/** @type {Column<{request_id: string | null, undone_by_repair?: string | null}>} */
export const REQUEST_COLUMN = {
  title: "Request",
  render: (row) => [renderRequestLink(row.request_id), row.undone_by_repair && [" ", createBadge("undone")]],
};

/** @type {Column<{time: string | null}>} */
export const TIME_COLUMN = { title: "Time", render: (row) => renderTime(row.time) };

/** @type {Column<{principal: string | null}>} */
export const PRINCIPAL_COLUMN = { title: "Principal", render: (row) => renderPrincipalLink(row.principal) };

/** @type {Column<{service: string | null, handler: string | null}>} */
export const HANDLER_COLUMN = { title: "Handler", render: renderHandler };

/** @type {Column<Api.Request>[]} */
export const REQUEST_COLUMNS = [REQUEST_COLUMN, TIME_COLUMN, PRINCIPAL_COLUMN, HANDLER_COLUMN, KEY_COLUMN];

/** @param {Api.Effect} effect */
function renderPayloads({ payload, new_payload: newPayload, reconciled, error }) {
  return [
    renderValue(payload),
    newPayload !== undefined && createElement("div", {}, renderMuted("corrected: "), renderValue(newPayload)),
    reconciled && createElement("div", {}, "Its reconciler books the difference: do not book it by hand."),
    error !== undefined && createElement("div", {}, "Not booked: ", renderText(error)),
  ];
}

/** They follow a column of the status. @type {Column<Api.Effect>[]} */
export const EFFECT_COLUMNS = [
  SERVICE_COLUMN,
  createTextColumn("Type", "type"),
  { title: "Payload", render: renderPayloads },
  { title: "Effect", render: (row) => renderId(row.effect_id) },
  REQUEST_COLUMN,
];
