import { createThroughputView, recordRepairState } from "../../charts/throughput.js";
import { postJson } from "../../lib/api.js";
import { getViewState, saveViewState } from "../../lib/location.js";
import { openCurrentConfirmation } from "../../ui/dialog.js";
import { createField, createForm, getFormValues } from "../../ui/forms.js";
import { createCard, createColumns, createLoadingState, createNotice } from "../../ui/layout.js";
import { formatCount, formatQuantity } from "../../ui/text.js";
import { createProgressView } from "./progress.js";
import { countEffects, createReportView } from "./report.js";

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

/** @param {RepairContext} context @param {Api.Summary} summary @param {number} reviewedCount @param {number} bound */
function createApplyConfirmation({ repair, path }, { requests, changes, committed }, reviewedCount, bound) {
  if (committed || requests === null || changes === null) throw new Error("The repair has already committed.");
  if (bound < requests.total)
    throw new Error(
      `The plan now has ${formatQuantity(requests.total, "request")}, which is more than the maximum of ${formatCount(bound)}.`,
    );
  const pendingCount = countEffects(changes, "pending");
  return {
    title: `Apply repair ${repair.id}?`,
    description: [
      requests.total !== reviewedCount &&
        `The plan has changed since you reviewed ${formatQuantity(reviewedCount, "request")}. `,
      `This undoes ${formatQuantity(requests.total, "request")}, or up to ${formatCount(bound)} with live traffic, and changes about `,
      `${formatQuantity(changes.total, "field")}. ${describeEffects(changes)} `,
      pendingCount > 0 &&
        `${formatQuantity(pendingCount, "pending effect")} will be cancelled, unless executed before the commit. `,
      changes.violations > 0 && `${formatQuantity(changes.violations, "key rule")} would be broken. `,
      "A committed repair cannot be cancelled.",
    ],
    confirmLabel: "Apply the repair",
    async onConfirm() {
      await postJson(`${path}/apply`, { max_tainted_requests: bound });
      // A small repair is done before the next poll.
      recordRepairState({ id: repair.id, state: "staging" });
    },
  };
}

/**
 * @param {RepairContext} context @param {import("../../lib/review.js").Review} review
 * @param {(signal: AbortSignal) => Promise<Api.Summary>} computePreview
 */
function createApplyForm(context, { requestCount: reviewedCount, defaultBound }, computePreview) {
  /** @param {Record<string, string>} values */
  function confirmApply(values) {
    openCurrentConfirmation(async (signal) =>
      createApplyConfirmation(context, await computePreview(signal), reviewedCount, Number(values.bound)),
    );
  }
  const entered = getViewState(BOUND_STATE);
  const content = createField({
    name: "bound",
    label: "Maximum number of requests to undo",
    type: "number",
    value: entered?.reviewedCount === reviewedCount ? entered.bound : String(defaultBound),
    isRequired: true,
    hint: `You reviewed ${formatQuantity(reviewedCount, "request")}. If live traffic taints more than this maximum, the repair stops before its commit and changes nothing.`,
  });
  const form = createForm({
    content,
    submitLabel: "Apply…",
    style: "destructive",
    layout: "stack",
    onSubmit: confirmApply,
  });
  form.addEventListener("input", () => saveViewState(BOUND_STATE, { reviewedCount, bound: getFormValues(form).bound }));
  // With another review, patchContent replaces the form and its listener.
  form.dataset.reviewedCount = String(reviewedCount);
  return form;
}

/** @param {RepairContext} context */
export function renderApplyTab(context) {
  const { repair, signal, isOperator } = context;
  if (repair.state !== "planned")
    return createColumns(createProgressView(context), createThroughputView(signal, repair.id));
  const report = createReportView(context, ({ requests, changes, committed }, review, computePreview) =>
    createCard(
      "Apply the plan",
      "The repair runs on the server and becomes visible atomically, while the application serves.",
      !isOperator
        ? createNotice("info", "Applying a plan needs an operator token.")
        : review && requests && changes
          ? createApplyForm(context, review, computePreview)
          : createLoadingState(committed ? "The repair has committed…" : "Computing the preview…"),
    ),
  );
  return createColumns(report, createThroughputView(signal, repair.id));
}
