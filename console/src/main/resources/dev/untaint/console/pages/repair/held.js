// The effects and child requests that a repair holds for an operator's release.

import { createAsyncView } from "../../ui/async-view.js";
import { createBadge, createCard, createNotice, renderGaps } from "../../ui/layout.js";
import { createCountColumn, createTable } from "../../ui/table.js";
import { createLink, formatCount, formatQuantity, renderText } from "../../ui/text.js";
import { findWorklistSummary } from "./reopened.js";

/** The status's findings would not do: they include the children of earlier repairs. @param {Api.Summary} summary */
function listHeldWork({ changes, honest_requests: honest }) {
  const effects = (changes?.held_effects ?? []).map(({ service, type, held, attempted }) => ({
    isChild: false,
    service,
    name: type,
    held,
    attempted,
  }));
  const children = (honest?.new_children ?? [])
    .filter(({ status }) => status === "held")
    .map(({ service, handler, requests }) => ({
      isChild: true,
      service,
      name: handler,
      held: requests,
      attempted: null,
    }));
  return [...effects, ...children];
}

/** Returns null for no work. @param {{isChild: boolean, held: number}[]} rows */
function describeCounts(rows) {
  const [effectCount, childCount] = [false, true].map((isChild) =>
    rows.filter((row) => row.isChild === isChild).reduce((sum, { held }) => sum + held, 0),
  );
  return effectCount + childCount === 0
    ? null
    : `${formatQuantity(effectCount, "effect")} and ${formatQuantity(childCount, "child request")}`;
}

/** Returns null if the repair holds nothing, or held nothing at its commit. @param {Api.Summary} summary */
export function describeHeldCounts(summary) {
  return describeCounts(listHeldWork(summary));
}

/**
 * A report has each status as of the commit, and only the worklist knows the later releases and sign-offs.
 * @param {Api.Repair} repair @returns {Column<{status: string}>}
 */
export function createReportStatusColumn({ epoch }) {
  return {
    title: "Status",
    render: ({ status }) => createBadge(status === "held" && epoch !== null ? "held_at_commit" : status),
  };
}

/** @param {Api.Summary} summary @param {string} path */
export function renderHeldCounts(summary, path) {
  const rows = listHeldWork(summary);
  /** @param {Content} content @param {(typeof rows)[0]} row */
  const createRowsLink = (content, { isChild, service, name }) =>
    createLink(content, `${path}/${isChild ? "new-children" : "effects"}`, {
      service,
      [isChild ? "handler" : "type"]: name,
      status: "held",
    });
  /** @type {Column<(typeof rows)[0]>[]} */
  const columns = [
    { title: "Kind", render: ({ isChild }) => (isChild ? "child request" : "effect") },
    { title: "Type or handler", render: (row) => createRowsLink(renderText(`${row.service}/${row.name}`), row) },
    { title: "Held", isNumeric: true, render: (row) => createRowsLink(formatCount(row.held), row) },
    createCountColumn("Already attempted", "attempted"),
  ];
  const [title, description] = summary.committed
    ? ["Held at the commit", "The worklist shows which of these are released, discarded or still held."]
    : [
        "Held for a release",
        "These run only if an operator releases them, with the apply or from the worklist. A held timer or job is suspended until then. A release may repeat an effect that was already attempted.",
      ];
  return rows.length > 0 && createCard(title, description, createTable(columns, rows, ""));
}

/** Shows what a repair that is done holds now. @param {string} path @param {AbortSignal} signal */
export function createStillHeldView(path, signal) {
  /** @param {Api.WorklistSummary | null} summary */
  function renderStillHeld(summary) {
    if (summary === null) return null;
    const counts = describeCounts(
      summary.categories
        .filter(({ status }) => status === "held" || status === "held_child")
        .map(({ status, open }) => ({ isChild: status === "held_child", held: open })),
    );
    return [
      renderGaps("More may still be held", summary),
      (counts !== null || !summary.incomplete) &&
        createNotice(
          counts === null ? "info" : "warning",
          counts === null ? "Nothing is held any more. " : `Still held: ${counts}. `,
          createLink("Open the worklist", `${path}/worklist`),
        ),
    ];
  }
  return createAsyncView(signal, () => findWorklistSummary(path, signal), renderStillHeld);
}
