// The summary of a repair's report, which the Summary and Apply tabs share.

import { getJson } from "../../lib/api.js";
import { discardReview, recordReview } from "../../lib/review.js";
import { createAsyncView, createSlot } from "../../ui/async-view.js";
import { createButton } from "../../ui/forms.js";
import { createDescriptionList, createNotice, createToolbar, renderGaps } from "../../ui/layout.js";
import { createLink, formatCount, formatQuantity, renderMuted, renderText, renderTime } from "../../ui/text.js";
import { renderPinNotices } from "./honest.js";

/** @param {Api.ChangeSummary} changes @param {string[]} statuses */
export function countEffects({ effects }, ...statuses) {
  return effects.filter(({ status }) => statuses.includes(status)).reduce((sum, { count }) => sum + count, 0);
}

/** @param {Api.ChangeSummary} changes */
export function countIrreversibleEffects(changes) {
  return countEffects(changes, "irreversible", "unknown", "compensation_failed");
}

/** @param {Api.Summary} summary @param {string} path */
function renderMetrics({ requests, changes, exposed, committed }, path) {
  /** @param {number | null | undefined} count @param {string} tabName @param {{query?: Query, isMinimum?: boolean}} [options] */
  const renderCount = (count, tabName, { query, isMinimum } = {}) =>
    count == null
      ? renderMuted("…")
      : createLink(`${isMinimum ? "at least " : ""}${formatCount(count)}`, `${path}/${tabName}`, query);
  return createDescriptionList("metrics", {
    "Marked requests": renderCount(requests?.marked, "requests", { query: { marked: "true" } }),
    [committed ? "Requests undone" : "Requests to undo"]: renderCount(requests?.total, "requests"),
    [committed ? "Fields changed" : "Fields to change"]: renderCount(changes?.total, "changes"),
    "Irreversible effects": renderCount(
      changes && countIrreversibleEffects(changes),
      committed ? "worklist" : "effects",
      { isMinimum: changes !== null && countEffects(changes, "not_evaluated") > 0 },
    ),
    "Broken rules": renderCount(changes?.violations, "violations", { isMinimum: changes?.incomplete }),
    "Exposed queries": renderCount(exposed?.total, "exposed", { isMinimum: exposed?.incomplete }),
  });
}

/** Shows the summary's totals above what render makes of it, and polls until it is complete. @param {RepairContext} context @param {(summary: Api.Summary, review: import("../../lib/review.js").Review | null) => Content} render */
export function createReportView({ signal, path, repair }, render) {
  const slot = createSlot(signal);
  /** @param {Api.Summary} summary */
  const recordPreview = ({ as_of: asOf, requests, committed }) =>
    requests && !committed
      ? recordReview(repair, {
          asOf,
          requestCount: requests.total,
          defaultBound: requests.default_max_tainted_requests,
        })
      : null;
  function refreshPreview() {
    discardReview(repair);
    showReport(true);
  }
  /** @param {Api.Summary} summary */
  function acceptPreview(summary) {
    discardReview(repair);
    recordPreview(summary);
    showReport(false);
  }
  /** @param {Api.Summary} summary */
  const renderReport = (summary, review = recordPreview(summary)) => [
    renderMetrics(summary, path),
    summary.error !== null &&
      createNotice("danger", "The report failed, and is being computed again: ", renderText(summary.error)),
    Boolean(summary.changes?.violations) &&
      createNotice(
        "warning",
        `${formatQuantity(summary.changes?.violations ?? 0, "key rule")} ${summary.committed ? "broken by this repair" : "would be broken"}. `,
        createLink("Review the keys", `${path}/violations`),
      ),
    renderPinNotices(summary, path),
    renderGaps("The handlers and writes of some requests are missing", summary.requests),
    renderGaps(
      summary.committed ? "More rules may be broken" : "Some rules, effects and values are not evaluated",
      summary.changes,
    ),
    renderGaps("More queries may have been exposed", summary.exposed),
    review !== null &&
      review.asOf !== summary.as_of &&
      createNotice(
        "warning",
        `The preview was computed again since you reviewed it, and now has ${formatQuantity(summary.requests?.total ?? 0, "request")} where it had ${formatCount(review.requestCount)}. `,
        createButton("Accept the new preview", () => acceptPreview(summary), { subject: `of ${summary.as_of}` }),
      ),
    summary.requests !== null &&
      !summary.committed &&
      createToolbar(
        createButton("Refresh preview", refreshPreview),
        renderMuted([
          "Preview as of ",
          renderTime(summary.as_of),
          ". Live traffic can taint more requests until the repair commits.",
        ]),
      ),
    render(summary, review),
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
