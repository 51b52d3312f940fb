// The summary of a repair's report, which the Summary and Apply tabs share.

import { getJson, getJsonLines } from "../../lib/api.js";
import { waitMillis } from "../../lib/delay.js";
import { createReview, findReview, hasReviewedSize, recordReview, replaceReview } from "../../lib/review.js";
import { createAsyncView, createSlot } from "../../ui/async-view.js";
import { createButton } from "../../ui/forms.js";
import { createDescriptionList, createNotice, createToolbar, renderGaps } from "../../ui/layout.js";
import { createLink, formatCount, formatQuantity, renderMuted, renderText, renderTime } from "../../ui/text.js";
import { renderHonestTotals, renderPinNotices } from "./honest.js";
import { renderRestorationNotices } from "./restoration.js";

/**
 * A summary, with the status that was read after it, and the committed resubmits and reverts of its repair.
 * @typedef {Api.Summary & {repair: Api.Repair, restorations: Api.Repair[]}} Report
 */

const SUMMARY_POLL_MILLIS = 500;

/** @param {Api.ChangeSummary} changes @param {string[]} statuses */
export function countEffects({ effects }, ...statuses) {
  return effects.filter(({ status }) => statuses.includes(status)).reduce((sum, { count }) => sum + count, 0);
}

/** Merges the gaps of those sections of a summary that are given. @param {(Api.Gaps | null)[]} sections @returns {Api.Gaps} */
export function mergeGaps(sections) {
  const reasons = new Set(sections.flatMap((section) => section?.incomplete_reasons ?? []));
  return { incomplete: reasons.size > 0, incomplete_reasons: [...reasons] };
}

/** @param {Api.Summary} summary */
function hasPreview({ requests, changes, honest_requests: honest, committed }) {
  return committed || (requests !== null && changes !== null && honest !== null);
}

/**
 * Polls the summary, whose sections are null while they are being computed, until isSufficient holds.
 * @param {string} path @param {Query} query of the first call @param {AbortSignal} signal
 * @param {(summary: Api.Summary) => boolean} isSufficient
 */
async function waitForSummary(path, query, signal, isSufficient) {
  /** @type {Api.Summary} */
  let summary = await getJson(`${path}/summary`, query, signal);
  while (!isSufficient(summary)) {
    if (summary.error !== null) throw new Error(summary.error);
    await waitMillis(SUMMARY_POLL_MILLIS, signal);
    summary = await getJson(`${path}/summary`, {}, signal);
  }
  return summary;
}

/**
 * Returns a summary that was computed after this call.
 * @param {string} path @param {AbortSignal} signal @param {(summary: Api.Summary) => boolean} isSufficient
 */
export async function computeSummary(path, signal, isSufficient) {
  // A refresh does not replace a preview that is still being computed, which may be older than this call.
  await waitForSummary(path, {}, signal, hasPreview);
  return waitForSummary(path, { refresh: "true" }, signal, isSufficient);
}

/** @param {string | undefined} asOf @param {() => void} onRefresh */
export function createPreviewToolbar(asOf, onRefresh) {
  return createToolbar(
    createButton("Refresh preview", onRefresh),
    renderMuted([
      "Preview as of ",
      renderTime(asOf),
      ". Live traffic can taint more requests until the repair commits.",
    ]),
  );
}

/** @param {Api.Summary} summary @param {string} path */
function renderMetrics({ requests, changes, exposed, committed }, path) {
  /** @param {number | null | undefined} count @param {string} tabName @param {{query?: Query, isMinimum?: boolean}} [options] */
  const renderCount = (count, tabName, { query, isMinimum } = {}) =>
    count == null
      ? renderMuted("…")
      : createLink(`${isMinimum ? "at least " : ""}${formatCount(count)}`, `${path}/${tabName}`, query);
  /** @param {string} status */
  const renderEffectCount = (status) =>
    renderCount(changes && countEffects(changes, status), committed ? "worklist" : "effects", {
      query: { status },
      isMinimum: changes !== null && countEffects(changes, "not_evaluated") > 0,
    });
  /** @param {string} status */
  const hasEffects = (status) => changes !== null && countEffects(changes, status) > 0;
  return createDescriptionList("metrics", {
    "Marked requests": renderCount(requests?.marked, "requests", { query: { marked: "true" } }),
    [committed ? "Requests undone" : "Requests to undo"]: renderCount(requests?.total, "requests"),
    [committed ? "Fields changed" : "Fields to change"]: renderCount(changes?.total, "changes"),
    "Irreversible effects": renderEffectCount("irreversible"),
    "Changed effects": hasEffects("changed") && renderEffectCount("changed"),
    [committed ? "Held effects at the commit" : "Held effects"]: hasEffects("held") && renderEffectCount("held"),
    "Failed reconciliations": hasEffects("reconciliation_failed") && renderEffectCount("reconciliation_failed"),
    "Effects with unknown outcome": hasEffects("unknown") && renderEffectCount("unknown"),
    "Failed compensations": hasEffects("compensation_failed") && renderEffectCount("compensation_failed"),
    "Broken rules": renderCount(changes?.violations, "violations", { isMinimum: changes?.incomplete }),
    "Exposed queries": renderCount(exposed?.total, "exposed", { isMinimum: exposed?.incomplete }),
  });
}

/**
 * Shows the summary's totals above what render makes of it, and polls until it is complete.
 * @param {RepairContext} context
 * @param {(summary: Report, review: import("../../lib/review.js").Review | null,
 *   computePreview: (signal: AbortSignal) => Promise<Api.Summary>) => Content} render
 */
export function createReportView({ signal, path, repair }, render) {
  const slot = createSlot(signal);
  /** @param {Api.Summary} summary */
  function recordPreview(summary) {
    const shown = createReview(summary);
    return shown && recordReview(repair, shown);
  }
  const refreshPreview = () => showReport(true);
  /** @param {Api.Summary} summary */
  function acceptPreview(summary) {
    replaceReview(repair, summary);
    showReport(false);
  }
  /** Computes and shows the plan's current preview. One of another size still needs a review. @param {AbortSignal} previewSignal */
  async function computePreview(previewSignal) {
    const summary = await computeSummary(path, previewSignal, hasPreview);
    if (hasReviewedSize(findReview(repair), summary)) acceptPreview(summary);
    else showReport(false);
    return summary;
  }
  /** @param {Report} summary */
  const renderReport = (summary, review = recordPreview(summary)) => [
    renderRestorationNotices(summary),
    renderHonestTotals(summary, path),
    renderGaps("The counts of honest requests may be too low", summary.honest_requests),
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
    summary.repair.starts_at_retention &&
      !summary.committed &&
      createNotice(
        "info",
        "The repair can also stop pending children and effects of requests past the retention, which these counts omit. ",
        createLink("Export that work", `${path}/export`),
      ),
    summary.lost_replies !== null &&
      summary.lost_replies.total > 0 &&
      createNotice(
        "warning",
        `${formatQuantity(summary.lost_replies.total, "call")} of kept requests got no reply from a corrupted service. The attack may have caused that outage. `,
        createLink("Review the lost replies", `${path}/lost-replies`),
      ),
    renderGaps("More replies may have been lost", summary.lost_replies),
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
        review.reruns &&
          summary.honest_requests &&
          `It reruns ${formatCount(summary.honest_requests.kept)} where it reran ${formatCount(review.reruns.count)}. `,
        createButton("Accept the new preview", () => acceptPreview(summary), { subject: `of ${summary.as_of}` }),
      ),
    summary.requests !== null && !summary.committed && createPreviewToolbar(summary.as_of, refreshPreview),
    render(summary, review, computePreview),
  ];
  /** @param {boolean} needsRefresh */
  function showReport(needsRefresh) {
    let needsNewReview = needsRefresh;
    slot.show((reportSignal) => {
      const loadSummary = async () => {
        const summary = await getJson(`${path}/summary`, { refresh: needsRefresh ? "true" : null }, reportSignal);
        needsRefresh = false;
        if (needsNewReview && replaceReview(repair, summary)) needsNewReview = false;
        /** @type {Api.Repair[]} */
        const repairs = summary.committed ? await getJsonLines("/repairs", {}, reportSignal) : [];
        const restorations = repairs.filter(
          (other) => other.target_repair_id === repair.id && other.epoch !== null && other.mode !== "reapply",
        );
        return { ...summary, repair: await getJson(path, {}, reportSignal), restorations };
      };
      return createAsyncView(reportSignal, loadSummary, renderReport, (summary) => !summary.ready);
    });
  }
  showReport(false);
  return slot.element;
}
