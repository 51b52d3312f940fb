import { createThroughputView, recordRepairState } from "../../charts/throughput.js";
import { postJson } from "../../lib/api.js";
import { openConfirmation } from "../../ui/dialog.js";

import { createField, createForm } from "../../ui/forms.js";
import { createCard, createColumns, createLoadingState, createNotice } from "../../ui/layout.js";
import { formatCount, formatQuantity } from "../../ui/text.js";
import { createProgressView } from "./progress.js";
import { countEffects, countIrreversibleEffects, createReportView } from "./report.js";

/** @param {Api.ChangeSummary} changes */
function describeEffects(changes) {
  const irreversibleCount = countIrreversibleEffects(changes);
  const unevaluatedCount = countEffects(changes, "not_evaluated");
  return unevaluatedCount === 0
    ? `${formatQuantity(irreversibleCount, "effect")} cannot be reversed.`
    : `Effects known to be irreversible: ${formatCount(irreversibleCount)}. Effects not evaluated: ${formatCount(unevaluatedCount)} (${changes.incomplete_reasons.join("; ")}).`;
}

/** @param {Api.Repair} repair */
function describePinnedWrites({ marked_pinned_writes: writeCount }) {
  return writeCount > 0
    ? `You confirm that pinned fields keep ${formatQuantity(writeCount, "write")} of the marked requests. `
    : "";
}

/**
 * @param {RepairContext} context @param {import("../../lib/review.js").Review} review
 * @param {Api.RequestSummary} requests @param {Api.ChangeSummary} changes
 */
function createApplyForm({ repair, path }, { requestCount: reviewedCount, defaultBound }, requests, changes) {
  /** @param {Record<string, string>} values */
  function confirmApply(values) {
    const bound = Number(values.bound);
    if (bound < requests.total)
      throw new Error(`The preview has ${formatQuantity(requests.total, "request")}, which is more than this maximum.`);
    openConfirmation({
      title: `Apply repair ${repair.id}?`,
      description:
        `This undoes ${formatQuantity(requests.total, "request")}, or up to ${formatCount(bound)} with live traffic, and changes about ` +
        `${formatQuantity(changes.total, "field")}. ${describeEffects(changes)} ` +
        (repair.replay
          ? `It restores ${formatCount(repair.replay.restored_requests)} and runs ${formatQuantity(repair.replay.rerun_requests, "request")} again. Effects that were executed with another payload: ${formatCount(countEffects(changes, "changed"))}. New effects that will be held: ${formatCount(countEffects(changes, "held"))}. `
          : "") +
        describePinnedWrites(repair) +
        "A committed repair cannot be cancelled.",
      confirmLabel: "Apply the repair",
      async onConfirm() {
        await postJson(`${path}/apply`, {
          max_tainted_requests: bound,
          keep_pinned_writes: repair.marked_pinned_writes > 0,
        });
        // A small repair is done before the next poll.
        recordRepairState({ id: repair.id, state: "staging" });
      },
    });
  }
  const content = createField({
    name: "bound",
    label: "Maximum number of requests to undo",
    type: "number",
    value: String(defaultBound),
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
  // With other totals, patchContent replaces the form and its listener.
  form.dataset.totals = `${reviewedCount} ${requests.total} ${changes.total} ${describeEffects(changes)} ${repair.marked_pinned_writes}`;
  return form;
}

/** @param {RepairContext} context */
export function renderApplyTab(context) {
  const { repair, signal, isOperator } = context;
  if (repair.state !== "planned")
    return createColumns(createProgressView(context), createThroughputView(signal, repair.id));
  const report = createReportView(context, ({ requests, changes, committed }, review) =>
    createCard(
      "Apply the plan",
      "The repair runs on the server and becomes visible atomically, while the application serves.",
      !isOperator
        ? createNotice("info", "Applying a plan needs an operator token.")
        : review && requests && changes
          ? createApplyForm(context, review, requests, changes)
          : createLoadingState(committed ? "The repair has committed…" : "Computing the preview…"),
    ),
  );
  return createColumns(report, createThroughputView(signal, repair.id));
}
