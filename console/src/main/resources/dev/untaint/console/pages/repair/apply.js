import { createThroughputView, recordRepairState } from "../../charts/throughput.js";
import { ApiError, getJson, getJsonLines, postJson } from "../../lib/api.js";
import { getViewState, saveViewState } from "../../lib/location.js";
import { hasReviewedSize } from "../../lib/review.js";
import { createAsyncView } from "../../ui/async-view.js";
import { openCurrentConfirmation } from "../../ui/dialog.js";
import { createElement } from "../../ui/dom.js";
import { createFields, createForm, getFormValues } from "../../ui/forms.js";
import { createCard, createColumns, createLoadingState, createNotice } from "../../ui/layout.js";
import { formatCount, formatQuantity } from "../../ui/text.js";
import { createConfirmationFields, replaceConfirmationNames } from "./confirmations.js";
import { renderWaits } from "./header.js";
import { describeHeldCounts } from "./held.js";
import { createProgressView } from "./progress.js";
import { countEffects, createReportView, mergeGaps } from "./report.js";
import { describeRestoration } from "./restoration.js";

/** @typedef {import("../../lib/review.js").Review} Review */
/** @typedef {{bound: number, rerunBound: number | null}} Bounds */

/** The entered maximum outlives the form, which each new preview replaces. */
const BOUND_STATE = "apply-bound";

/** @param {Api.ChangeSummary} changes */
function describeEffects(changes) {
  const irreversibleCount = countEffects(changes, "irreversible", "unknown");
  const unevaluatedCount = countEffects(changes, "not_evaluated");
  return unevaluatedCount === 0
    ? `${formatQuantity(irreversibleCount, "effect")} cannot be reversed.`
    : `Effects known to be irreversible: ${formatCount(irreversibleCount)}. Effects not evaluated: ${formatCount(unevaluatedCount)} (${changes.incomplete_reasons.join("; ")}).`;
}

/** @param {Review} review */
function describeReview({ requestCount, reruns }) {
  return formatQuantity(requestCount, "request") + (reruns ? ` and ${formatQuantity(reruns.count, "rerun")}` : "");
}

/** @param {Api.HonestSummary} honest @param {Api.ChangeSummary} changes @param {number | null} rerunBound null in a removal */
function describeHonestRequests(honest, changes, rerunBound) {
  if (rerunBound === null) return honest.lost > 0 && `It loses ${formatQuantity(honest.lost, "honest request")}. `;
  const changedCount = countEffects(changes, "changed");
  return [
    `It loses ${formatQuantity(honest.lost, "honest request")} and keeps ${formatCount(honest.kept)}, or up to ${formatCount(rerunBound)}. `,
    `Responses that would have differed: ${formatCount(honest.changed_responses)}. `,
    honest.failed > 0 && `Kept requests that had succeeded, and now fail: ${formatCount(honest.failed)}. `,
    changedCount > 0 && `Attempted with another payload: ${formatQuantity(changedCount, "effect")}. `,
  ];
}

/** @param {{kind: string, decision: string, shard: string}[]} rows those of the list `expired-work` */
function describeExpiredWork(rows) {
  const stoppedRows = rows.filter(({ decision }) => decision === "stop");
  const childCount = stoppedRows.filter(({ kind }) => kind === "child").length;
  const undecidedCount = rows.filter(({ decision }) => decision === "undecided").length;
  const shardNames = new Set(rows.filter(({ decision }) => decision === "shard_unavailable").map(({ shard }) => shard));
  return [
    stoppedRows.length > 0 &&
      `Of requests past the retention, it drops ${formatQuantity(childCount, "waiting child request")} and cancels ${formatQuantity(stoppedRows.length - childCount, "pending effect")}, which no revert restores. `,
    undecidedCount > 0 &&
      `Children and effects of such requests that it keeps, since it cannot decide: ${formatCount(undecidedCount)}. `,
    shardNames.size > 0 &&
      `It can also stop work of expired requests on shards that do not respond: ${[...shardNames].join(", ")}. `,
  ];
}

/** @param {Api.Repair} repair @param {Api.Summary} summary @returns {Field[]} */
function createReleaseFields(repair, summary) {
  const heldCounts = describeHeldCounts(summary);
  if (heldCounts === null && !repair.replay) return [];
  const hint = `The plan holds ${heldCounts ?? "nothing so far"}. A release can repeat an attempted action. Without it, held work waits on the worklist.`;
  return [{ name: "release_held", label: "Release what the repair holds, at its commit", hint, type: "checkbox" }];
}

/** @param {string} path @param {Bounds} bounds @param {Record<string, string>} checkedValues by parameter name */
async function applyRepair(path, { bound, rerunBound }, checkedValues) {
  const options = Object.fromEntries(Object.keys(checkedValues).map((name) => [name, true]));
  try {
    await postJson(`${path}/apply`, { ...options, max_tainted_requests: bound, max_rerun_requests: rerunBound });
  } catch (error) {
    if (error instanceof ApiError) error.message = replaceConfirmationNames(error.message);
    throw error;
  }
}

/** @param {number} count @param {string} noun @param {number | null} bound */
function checkBound(count, noun, bound) {
  if (bound !== null && count > bound)
    throw new Error(
      `The plan now has ${formatQuantity(count, noun)}, which is more than the maximum of ${formatCount(bound)}.`,
    );
}

/**
 * @param {Api.Repair} repair @param {Api.Summary} summary @param {Review} review @param {Bounds} bounds
 * @param {Parameters<typeof describeExpiredWork>[0]} expiredWork
 */
function createApplyConfirmation(repair, summary, review, bounds, expiredWork) {
  const { requests, changes, honest_requests: honest, committed } = summary;
  if (committed || !requests || !changes || !honest) throw new Error("The repair has already committed.");
  const { bound, rerunBound } = bounds;
  checkBound(requests.total, "request", bound);
  checkBound(honest.kept, "rerun", rerunBound);
  const gaps = mergeGaps([requests, changes, honest]);
  const pendingCount = countEffects(changes, "pending");
  return {
    title: `Apply repair ${repair.id}?`,
    description: [
      !hasReviewedSize(review, summary) && `The plan has changed since you reviewed ${describeReview(review)}. `,
      describeRestoration(repair),
      `This undoes ${formatQuantity(requests.total, "request")}, or up to ${formatCount(bound)} with live traffic, and changes about `,
      `${formatQuantity(changes.total, "field")}. `,
      describeHonestRequests(honest, changes, rerunBound),
      createElement("br"),
      `${describeEffects(changes)} `,
      pendingCount > 0 &&
        `${formatQuantity(pendingCount, "pending effect")} will be cancelled, unless executed before the commit. `,
      describeExpiredWork(expiredWork),
      changes.violations > 0 && `${formatQuantity(changes.violations, "key rule")} would be broken. `,
      gaps.incomplete && `These figures are incomplete: ${gaps.incomplete_reasons.join("; ")}. `,
      "A committed repair cannot be cancelled.",
    ],
    fields: [...createConfirmationFields(summary), ...createReleaseFields(repair, summary)],
    confirmLabel: "Apply the repair",
    /** @param {Record<string, string>} checkedValues */
    async onConfirm(checkedValues) {
      await applyRepair(`/repairs/${repair.id}`, bounds, checkedValues);
      // A small repair is done before the next poll.
      recordRepairState({ id: repair.id, state: "staging" });
    },
  };
}

/**
 * @param {RepairContext} context @param {Review} review
 * @param {(signal: AbortSignal) => Promise<Api.Summary>} computePreview
 */
function createApplyForm(context, review, computePreview) {
  /** @param {Record<string, string>} values */
  function confirmApply(values) {
    const bounds = { bound: Number(values.bound), rerunBound: review.reruns ? Number(values.rerunBound) : null };
    openCurrentConfirmation(
      async (signal) => {
        const summary = await computePreview(signal);
        const expiredWork = context.repair.starts_at_retention
          ? await getJsonLines(`${context.path}/expired-work`, {}, signal)
          : [];
        return createApplyConfirmation(await getJson(context.path, {}, signal), summary, review, bounds, expiredWork);
      },
      (signal) =>
        createAsyncView(
          signal,
          () => getJson(context.path, {}, signal),
          renderWaits,
          () => true,
        ),
    );
  }
  const reviewedSize = describeReview(review);
  /** @type {Field[]} */
  const fields = [
    {
      name: "bound",
      label: "Maximum number of requests to undo",
      type: "number",
      value: String(review.defaultBound),
      isRequired: true,
      hint: `You reviewed ${reviewedSize}. If live traffic takes the repair beyond a maximum, it stops before its commit and changes nothing.`,
    },
  ];
  if (review.reruns) {
    const value = String(review.reruns.defaultBound);
    fields.push({
      name: "rerunBound",
      label: "Maximum number of requests to rerun",
      type: "number",
      value,
      isRequired: true,
    });
  }
  const entered = getViewState(BOUND_STATE);
  const form = createForm({
    content: createFields(fields, entered?.reviewedSize === reviewedSize ? entered.values : {}),
    submitLabel: "Apply…",
    style: "destructive",
    layout: "stack",
    onSubmit: confirmApply,
  });
  form.addEventListener("input", () => saveViewState(BOUND_STATE, { reviewedSize, values: getFormValues(form) }));
  // With another review, patchContent replaces the form and its listener.
  form.dataset.reviewedSize = reviewedSize;
  return form;
}

/** @param {RepairContext} context */
export function renderApplyTab(context) {
  const { repair, signal, isOperator } = context;
  if (repair.state !== "planned")
    return createColumns(createProgressView(context), createThroughputView(signal, repair.id));
  const report = createReportView(
    context,
    ({ requests, changes, honest_requests: honest, committed }, review, computePreview) =>
      createCard(
        "Apply the plan",
        "The repair runs on the server and becomes visible atomically, while the application serves.",
        !isOperator
          ? createNotice("info", "Applying a plan needs an operator token.")
          : review && requests && changes && honest
            ? createApplyForm(context, review, computePreview)
            : createLoadingState(committed ? "The repair has committed…" : "Computing the preview…"),
      ),
  );
  return createColumns(report, createThroughputView(signal, repair.id));
}
