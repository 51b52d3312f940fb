// The status line of a repair, with its warnings and its next action.

import { postJson } from "../../lib/api.js";
import { findMatchCount, findReview } from "../../lib/review.js";
import { openConfirmation } from "../../ui/dialog.js";
import { createElement } from "../../ui/dom.js";
import { createButton } from "../../ui/forms.js";
import { createBadge, createNotice, createToolbar } from "../../ui/layout.js";
import { createLink, formatCount, formatQuantity, renderPrincipalLink, renderText, renderTime } from "../../ui/text.js";
import { replaceConfirmationNames } from "./confirmations.js";
import { createRestoreButtons } from "./plan.js";

/** @param {Api.Repair} repair @returns {Content} */
export function describeSelector({ selector, target_repair_id: targetId }) {
  if (targetId) return ["Restores requests of ", createLink(`repair ${targetId}`, `/repairs/${targetId}`)];
  if (!selector) return null;
  const idCounts = [
    selector.request_id_count !== null && formatQuantity(selector.request_id_count, "request id"),
    selector.trace_id_count !== null && formatQuantity(selector.trace_id_count, "trace id"),
  ].filter(Boolean);
  return [
    selector.principal !== null && ["Principal ", renderPrincipalLink(selector.principal), ", "],
    selector.criteria === null && idCounts.map((count) => `${count}, `),
    // The ids are the result of the criteria, which therefore do not reduce their number.
    selector.criteria !== null && [renderText(selector.criteria), ` (resolved to ${idCounts.join(" and ")}), `],
    selector.from !== null && ["from ", renderTime(selector.from), " "],
    ["until ", renderTime(selector.to)],
    selector.included_id_count !== null &&
      `, and ${formatQuantity(selector.included_id_count, "added id")}, which may overlap with those`,
  ];
}

/** @param {string} id @param {boolean} isPlanned */ function confirmCancellation(id, isPlanned) {
  openConfirmation({
    title: `Cancel repair ${id}?`,
    description: `The ${isPlanned ? "plan is discarded" : "repair stops before its commit"}, and no data changes. Containments stay in force.`,
    confirmLabel: "Cancel the repair",
    onConfirm: () => postJson(`/repairs/${id}/cancel`, { only_if_planned: isPlanned }),
  });
}

/** Returns the number of removed and rerun requests beyond this tab's review. @param {Api.Repair} repair */
function countGrowth(repair) {
  const review = findReview(repair);
  return (
    Math.max(0, Number(repair.tainted_requests) - (review?.requestCount ?? Infinity)) +
    Math.max(0, (repair.replay?.rerun_requests ?? 0) - (review?.reruns?.count ?? Infinity))
  );
}

/** Returns a notice if the repair, or a new preview of its plan, waits. @param {Api.Repair} repair */
export function renderWaits({ blocked_on: names, epoch, state }) {
  const uncommittedText =
    state === "planned"
      ? "Until they respond, a new preview can wait, and the repair cannot commit."
      : "The repair continues when they respond and finish their part.";
  return (
    names.length > 0 &&
    createNotice(
      "danger",
      epoch !== null && "The repair is committed, and every new request sees it. ",
      `Waiting for ${names.join(", ")}. `,
      epoch === null
        ? uncommittedText
        : "A shard that is up may be waiting for an effect or a compensator, or lack an operation: see its log.",
    )
  );
}

/** @param {Api.Repair} repair @param {boolean} isOperator @param {string} tabName */
export function renderHeader(repair, isOperator, tabName) {
  const { id, state, reason } = repair;
  const isCancellable = repair.epoch === null && state !== "cancelled";
  const cancelButton = createButton("Cancel repair", () => confirmCancellation(id, state === "planned"));
  // In another state, patchContent replaces the button and its listener.
  cancelButton.dataset.planned = String(state === "planned");
  const actions = isOperator && [
    isCancellable && cancelButton,
    state === "done" && createRestoreButtons(repair),
    state === "planned" &&
      tabName !== "apply" &&
      createLink("Continue to apply", `/repairs/${id}/apply`, {}, "button primary"),
  ];
  const size =
    state !== "cancelled" &&
    repair.tainted_requests !== null &&
    createElement(
      "span",
      {},
      repair.target_repair_id == null
        ? `${formatCount(repair.marked_requests)} marked, `
        : `${formatCount(repair.replay?.restored_requests)} restored, `,
      `${formatCount(repair.tainted_requests)} ${repair.replay ? `removed, ${formatCount(repair.replay.rerun_requests)} rerun` : "tainted"}${isCancellable ? " so far" : ""}`,
    );
  const growth = countGrowth(repair);
  const matchCount = findMatchCount(repair) ?? Infinity;
  return [
    createElement(
      "div",
      { class: "status-line" },
      createBadge(state),
      repair.mode && createBadge(repair.mode),
      size,
      createToolbar(actions),
    ),
    createElement(
      "p",
      { class: "muted" },
      describeSelector(repair),
      repair.pins?.map((pin) => [". Pins ", renderText(pin)]),
    ),
    reason &&
      createNotice(
        state === "planned" ? "danger" : "info",
        state === "planned" ? "The apply stopped, and no data changed: " : "Cancelled: ",
        renderText(replaceConfirmationNames(reason)),
      ),
    isCancellable &&
      Number(repair.marked_requests) > matchCount &&
      createNotice(
        "warning",
        `The plan marks ${formatQuantity(Number(repair.marked_requests), "request")}, and you counted ${formatCount(matchCount)}: more have matched since. `,
        createLink("Review the marked requests", `/repairs/${id}/requests`, { marked: "true" }),
      ),
    state === "planned" &&
      growth > 0 &&
      createNotice(
        "warning",
        `The plan has grown by ${formatQuantity(growth, "request")} since the preview that you reviewed. Refresh the preview to see their changes and effects.`,
      ),
    renderWaits(repair),
    repair.warnings?.map((warning) =>
      createNotice("warning", "Warning: ", renderText(replaceConfirmationNames(warning))),
    ),
  ];
}
