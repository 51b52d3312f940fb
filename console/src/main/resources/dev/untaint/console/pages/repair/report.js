// The summary of a repair's report, which the Summary and Apply tabs share.

import { getJson } from "../../lib/api.js";
import { createAsyncView, createSlot } from "../../ui/async-view.js";
import { createButton } from "../../ui/forms.js";
import { createDescriptionList, createNotice, createToolbar } from "../../ui/layout.js";
import { createLink, formatCount, formatQuantity, renderMuted, renderText, renderTime } from "../../ui/text.js";

/** @param {Api.ChangeSummary} changes */
export function countIrreversibleEffects({ effects }) {
  const unresolved = effects.filter(({ status }) =>
    ["irreversible", "unknown", "compensation_failed"].includes(status),
  );
  return unresolved.reduce((sum, { count }) => sum + count, 0);
}

/** @param {Api.Summary} summary @param {string} path */
function renderMetrics({ requests, changes, exposed, committed }, path) {
  /** @param {number | null | undefined} count @param {string} tabName @param {Query} [query] */
  const renderCount = (count, tabName, query) =>
    count == null ? renderMuted("…") : createLink(formatCount(count), `${path}/${tabName}`, query);
  return createDescriptionList("metrics", {
    "Marked requests": renderCount(requests?.marked, "requests", { marked: "true" }),
    [committed ? "Requests undone" : "Requests to undo"]: renderCount(requests?.total, "requests"),
    [committed ? "Fields changed" : "Fields to change"]: renderCount(changes?.total, "changes"),
    "Irreversible effects": renderCount(
      changes && countIrreversibleEffects(changes),
      committed ? "worklist" : "effects",
    ),
    "Broken rules": renderCount(changes?.violations, "violations"),
    "Exposed queries": renderCount(exposed?.total, "exposed"),
  });
}

/** Shows the summary's totals above what render makes of it, and polls until it is complete. @param {RepairContext} context @param {(summary: Api.Summary) => Content} render */
export function createReportView({ signal, path }, render) {
  const slot = createSlot(signal);
  /** @param {Api.Summary} summary */
  const renderReport = (summary) => [
    renderMetrics(summary, path),
    summary.error !== null &&
      createNotice("danger", "The report failed, and is being computed again: ", renderText(summary.error)),
    Boolean(summary.changes?.violations) &&
      createNotice(
        "warning",
        `${formatQuantity(summary.changes?.violations ?? 0, "key rule")} ${summary.committed ? "broken by this repair" : "would be broken"}. `,
        createLink("Review the keys", `${path}/violations`),
      ),
    summary.exposed?.incomplete &&
      createNotice("warning", "A shard lost query records, so more queries may have been exposed."),
    summary.ready &&
      !summary.committed &&
      createToolbar(
        createButton("Refresh preview", () => showReport(true)),
        renderMuted([
          "Preview as of ",
          renderTime(summary.as_of),
          ". Live traffic can taint more requests until the repair commits.",
        ]),
      ),
    render(summary),
  ];
  /** @param {boolean} needsRefresh */
  function showReport(needsRefresh) {
    slot.show((reportSignal) => {
      const loadSummary = async () => {
        const summary = await getJson(`${path}/summary`, { refresh: needsRefresh ? "true" : null }, reportSignal);
        needsRefresh = false;
        return summary;
      };
      return createAsyncView(reportSignal, loadSummary, renderReport, (summary) => !summary.ready);
    });
  }
  showReport(false);
  return slot.element;
}
