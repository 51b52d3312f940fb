import { createThroughputView, recordRepairState } from "../../charts/throughput.js";
import { postJson } from "../../lib/api.js";
import { openConfirmation } from "../../ui/dialog.js";

import { createField, createForm } from "../../ui/forms.js";
import { createCard, createColumns, createLoadingState, createNotice } from "../../ui/layout.js";
import { formatCount, formatQuantity } from "../../ui/text.js";
import { createProgressView } from "./progress.js";
import { countIrreversibleEffects, createReportView } from "./report.js";

/** The same defaults as the admin API's. */
const MARGIN_SHARE = 0.1;
const MIN_MARGIN_REQUESTS = 100;

/** @param {RepairContext} context @param {Api.RequestSummary} requests @param {Api.ChangeSummary} changes */
function createApplyForm({ repair, path }, requests, changes) {
  const defaultBound = requests.total + Math.max(MIN_MARGIN_REQUESTS, Math.ceil(requests.total * MARGIN_SHARE));
  /** @param {Record<string, string>} values */
  function confirmApply(values) {
    const bound = Number(values.bound);
    if (bound < requests.total)
      throw new Error(`The bound must be at least the ${formatQuantity(requests.total, "reviewed request")}.`);
    openConfirmation({
      title: `Apply repair ${repair.id}?`,
      description:
        `This undoes ${formatQuantity(requests.total, "request")}, or up to ${formatCount(bound)} with live traffic, and changes about ` +
        `${formatQuantity(changes.total, "field")}. ${formatQuantity(countIrreversibleEffects(changes), "effect")} cannot be reversed. ` +
        "A committed repair cannot be cancelled.",
      confirmLabel: "Apply the repair",
      async onConfirm() {
        await postJson(`${path}/apply`, { max_tainted_requests: bound });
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
    hint: `You reviewed ${formatQuantity(requests.total, "request")}. If live traffic taints more than this maximum, the repair stops before its commit and changes nothing.`,
  });
  const form = createForm({
    content,
    submitLabel: "Apply…",
    style: "destructive",
    layout: "stack",
    onSubmit: confirmApply,
  });
  // With other totals, patchContent replaces the form and its listener.
  form.dataset.totals = `${requests.total} ${changes.total}`;
  return form;
}

/** @param {RepairContext} context */
export function renderApplyTab(context) {
  const { repair, signal, isOperator } = context;
  if (repair.state !== "planned")
    return createColumns(createProgressView(context), createThroughputView(signal, repair.id));
  const report = createReportView(context, ({ requests, changes }) =>
    createCard(
      "Apply the plan",
      "The repair runs on the server and becomes visible atomically, while the application serves.",
      !isOperator
        ? createNotice("info", "Applying a plan needs an operator token.")
        : requests && changes
          ? createApplyForm(context, requests, changes)
          : createLoadingState("Computing the preview…"),
    ),
  );
  return createColumns(report, createThroughputView(signal, repair.id));
}
