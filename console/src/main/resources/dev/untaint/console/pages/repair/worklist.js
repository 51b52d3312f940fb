import { ApiError, getJson, postJson } from "../../lib/api.js";
import { createAsyncView } from "../../ui/async-view.js";
import { openConfirmation, openCurrentConfirmation } from "../../ui/dialog.js";
import { createElement } from "../../ui/dom.js";
import { createButton } from "../../ui/forms.js";
import { createBadge, createCard, createNotice, createToolbar, renderGaps } from "../../ui/layout.js";
import { createChoiceFilter, createFilteredList } from "../../ui/list.js";
import {
  createCountColumn,
  createTable,
  createTextColumn,
  EFFECT_COLUMNS,
  SERVICE_COLUMN,
  STATUS_COLUMN,
} from "../../ui/table.js";
import {
  formatCount,
  formatQuantity,
  renderId,
  renderKeyLink,
  renderMuted,
  renderText,
  renderTime,
} from "../../ui/text.js";
import { createReopenedView } from "./reopened.js";

/** @typedef {Api.WorklistSummary["categories"][0]} Category */

const MEANINGS_BY_STATUS = new Map([
  ["irreversible", "Executed, and cannot be reversed."],
  ["unknown", "May have been executed."],
  ["compensation_failed", "Executed, and its compensation failed."],
  ["unchanged", "May not have been executed, and a request relies on it. Release it to attempt it again."],
  ["changed", "Attempted. The repaired history has another payload, which is not executed."],
  ["held", "Not executed. Release it, or sign it off to discard it."],
  ["held_child", "A child request that has not run. Release it, or sign it off to discard it."],
  ["reconciliation_failed", "A reconciler or its child failed or is undone. Book the amount, unless already booked."],
  ["missing_consequence", "This command was undone or refused, although its cause is unchanged: send it again."],
  ["uncertain_consequence", "This command may have made some writes, or its input may be forged. Check both first."],
  ["changed_effect", "Withheld, not executed: it differs from an effect that an earlier run may have executed."],
  ["compensated_effect", "Withheld, not executed again: the repair compensated it."],
  ["new_effect", "Withheld, not executed: the original request did not emit it."],
  ["undone_effect", "On an earlier worklist, and now undone: do not execute it, and reverse it if it is in effect."],
  ["expired_request_effect", "Cancelled, not executed. Its request is past the retention, and keeps its writes."],
]);

const HELD_STATUSES = ["held", "held_child", "unchanged"];

/** A row with one of these may have an unknown outcome. */
const ATTEMPTED_STATUSES = ["unknown", "unchanged", "changed", "reconciliation_failed"];

/** @type {Field} */
const OUTCOME_FIELD = {
  name: "executed",
  label: "If the outcome is unknown: what the receiver says",
  options: { "": "not asked", true: "executed", false: "not executed" },
  hint: "An effect that was not executed is cancelled, its booking is reversed, and its emit is held.",
};

const MEANINGS_BY_OUTCOME = {
  unknown: "No success is recorded. ",
  executed: "It was executed. ",
  not_executed: "It was not executed. ",
};

const OTHER_ID_TEXT =
  "Before a restore or an accepted loss, a cluster may have executed it under another id: ask the receiver by payload. ";

/** New runs add rows of the last status at any time, so those are released only singly. */
const RELEASABLE_STATUSES = [...HELD_STATUSES, "changed_effect"];

/** A sign-off of such a row discards its work. */
const DISCARDED_STATUSES = ["held", "held_child", "changed_effect"];

/** @type {Field[]} */
const FILTERS = [
  { name: "service", label: "Service" },
  { name: "type", label: "Type" },
  createChoiceFilter("status", "Status", [...MEANINGS_BY_STATUS.keys()]),
  { name: "open", label: "Sign-off", options: { "": "any", true: "open" } },
];

/** @param {Api.WorklistSummary} summary @param {(category: Category) => Content} createSignOffButton */
function renderCategories(summary, createSignOffButton) {
  const { total, open, categories } = summary;
  /** @type {Column<Category>[]} */
  const columns = [
    STATUS_COLUMN,
    { title: "Meaning", render: ({ status }) => MEANINGS_BY_STATUS.get(status) },
    SERVICE_COLUMN,
    createTextColumn("Type", "type"),
    createCountColumn("Total", "total"),
    createCountColumn("Open", "open"),
    {
      title: "Sign-off",
      render: (category) => (category.open === 0 ? createBadge("done") : createSignOffButton(category)),
    },
  ];
  const childCategories = categories.filter(({ status }) => status === "held_child");
  const childCount = childCategories.reduce((sum, category) => sum + category.total, 0);
  const openChildCount = childCategories.reduce((sum, category) => sum + category.open, 0);
  const openCounts = [
    total > childCount && `${formatCount(open - openChildCount)} of ${formatQuantity(total - childCount, "effect")}`,
    childCount > 0 && `${formatCount(openChildCount)} of ${formatQuantity(childCount, "child request")}`,
  ];
  return [
    renderGaps("The worklist is incomplete", summary),
    open > 0 && createNotice("warning", `${openCounts.filter(Boolean).join(" and ")} open.`),
    open === 0 && !summary.incomplete && createNotice("success", "No effect is open."),
    total > 0 && createTable(columns, categories, ""),
  ];
}

/** @param {{status: string}} row */
function getNoun({ status }) {
  return status === "held_child" ? "child request" : "effect";
}

/** @param {Api.WorklistItem} item */
function describeOpenReason({ repeated, ambiguous, later_status: laterStatus }) {
  if (ambiguous) return "Data of an earlier release does not say whether a request relies on it. ";
  if (repeated) return "A restored request relies on it: it must be in effect once. ";
  return laterStatus && `It is now ${laterStatus.replaceAll("_", " ")}. `;
}

/** @param {Api.WorklistItem} item */
function isDiscarded({ status, sign_off: signOff, later_status: laterStatus }) {
  return DISCARDED_STATUSES.includes(status) && signOff !== null && !laterStatus;
}

/** @param {Api.WorklistItem} item */
function renderTarget(item) {
  return [
    renderKeyLink(item),
    item.due && createElement("div", {}, renderMuted("due "), renderTime(item.due)),
    item.cause_effect_id && createElement("div", {}, renderMuted("cause "), renderId(item.cause_effect_id)),
  ];
}

/** @param {Api.SignOff} signOff */
function renderSignOff({ actor, time, note }) {
  return [renderText(note), createElement("div", {}, renderMuted([renderText(actor), ", ", renderTime(time)]))];
}

/**
 * Confirms a sign-off with the digest of a displayed row. After a refusal the user must see the new row, whose button has
 * the new digest.
 * @param {import("../../ui/dialog.js").Confirmation} confirmation
 */
function openRowConfirmation(confirmation) {
  let isStale = false;
  openCurrentConfirmation(async () => {
    if (isStale) throw new Error("Go back, and review the row as it is now.");
    return {
      ...confirmation,
      onConfirm: (values) =>
        confirmation.onConfirm(values).catch((error) => {
          isStale = error instanceof ApiError && error.code === "stale_review";
          if (isStale) error.message = "Nothing is signed off: the row has changed since it was listed.";
          throw error;
        }),
    };
  });
}

/** @param {RepairContext} context */
export function renderWorklistTab(context) {
  const path = `${context.path}/worklist`;
  /** @type {Api.WorklistSummary | null} */
  let displayedSummary = null;
  const changes = new EventTarget();
  const reloadItems = () => changes.dispatchEvent(new Event("change"));

  /** @param {object} scope @param {string} title @param {string} confirmLabel @param {string} status @returns {import("../../ui/dialog.js").Confirmation} */
  function createConfirmation(scope, title, confirmLabel, status, warning = "") {
    return {
      title,
      description: [warning, "Your name and note are stored with each effect and in the audit log."],
      fields: [
        { name: "note", label: "What was done about it", isRequired: true },
        ...(ATTEMPTED_STATUSES.includes(status) ? [OUTCOME_FIELD] : []),
      ],
      confirmLabel,
      style: "primary",
      onConfirm: ({ note, executed }) =>
        postJson(`${path}/sign-offs`, { ...scope, note, ...(executed && { executed: executed === "true" }) }).finally(
          reloadItems,
        ),
    };
  }

  /** @param {object} scope @param {string} subject @param {object} review what the signer has listed @param {string} status */
  function createSignOff(scope, subject, review, status) {
    const warning = DISCARDED_STATUSES.includes(status)
      ? "This discards what is still held: it will not run, and can no longer be released. To run it, go back and release it. "
      : "";
    return createConfirmation({ ...scope, ...review }, `Sign off ${subject}?`, "Sign off", status, warning);
  }

  /** @param {{service?: string, type?: string, effect_ids?: string[]}} scope @param {string} subject @param {{reviewed_open?: number, mayHaveOtherId?: boolean}} review @returns {import("../../ui/dialog.js").Confirmation} */
  function createRelease(scope, subject, { reviewed_open: expectedCount = 1, mayHaveOtherId }) {
    return {
      title: `Release ${subject}?`,
      description: [
        scope.service !== undefined && `Service ${scope.service}, type ${scope.type}. `,
        mayHaveOtherId && `${OTHER_ID_TEXT}A release confirms that it was not executed. `,
        "What you release runs when it is due, or at once. That cannot be undone, and can repeat an action that was already attempted.",
      ],
      fields: [{ name: "note", label: "Why it is released", isRequired: true }],
      confirmLabel: "Release",
      async onConfirm({ note }) {
        const body = { ...scope, note, ...(mayHaveOtherId && { executed: false }) };
        const { released, skipped } = await postJson(`${path}/releases`, body).finally(reloadItems);
        if (released !== expectedCount)
          throw new Error(
            `Released ${formatCount(released)}, not ${formatCount(expectedCount)}. ${skipped > 0 ? `Skipped ${formatCount(skipped)} that the original of this restored cluster may have executed under another id: release those singly. ` : ""}Go back, and check the rows.`,
          );
      },
    };
  }

  /** @param {Category} category @param {Api.WorklistSummary} summary @param {typeof createSignOff} createAction */
  function createCategoryConfirmation({ service, type, status }, { categories }, createAction) {
    const current = categories.find(
      (other) => other.service === service && other.type === type && other.status === status,
    );
    if (!current?.open) throw new Error("No such effect is open any more.");
    const review = { reviewed_total: current.total, reviewed_open: current.open, reviewed_digest: current.digest };
    return createAction({ service, type, status }, formatQuantity(current.open, getNoun(current)), review, status);
  }

  /** Confirms the displayed summary, and a newer one only after the dialog has reported a refusal. @param {Category} category @param {typeof createSignOff} createAction */
  function confirmCategory(category, createAction) {
    let reviewedSummary = displayedSummary;
    openCurrentConfirmation(async (signal) => {
      /** @type {Api.WorklistSummary} */
      const summary = reviewedSummary ?? (await getJson(`${path}/summary`, {}, signal));
      reviewedSummary = null;
      return createCategoryConfirmation(category, summary, createAction);
    });
  }

  /** @param {Category} category */
  function createCategoryButton(category) {
    if (!context.isOperator) return createBadge("open");
    const suffix = category.open === 1 ? "" : " all";
    const subject = `${category.status} ${category.type} ${getNoun(category)}s of ${category.service}`;
    return createToolbar(
      HELD_STATUSES.includes(category.status) &&
        createButton(`Release${suffix}`, () => confirmCategory(category, createRelease), { subject }),
      createButton(`Sign off${suffix}`, () => confirmCategory(category, createSignOff), { subject }),
    );
  }

  /** @param {Api.WorklistItem} item */
  function createItemButton(item) {
    const { effect_id: effectId, sign_off: signOff, open, digest, undone_by_repair: undoingRepairId } = item;
    if (!open && signOff === null && item.later_status && !undoingRepairId)
      return renderMuted(`No action: it is now ${item.later_status.replaceAll("_", " ")}.`);
    if (!open && signOff === null)
      return renderMuted(
        undoingRepairId
          ? `Do not execute it: repair ${undoingRepairId} has undone its request. See that repair's worklist.`
          : "A later run has repeated it: see its other worklist.",
      );
    if (!context.isOperator) return open && createBadge("open");
    const subject = `${getNoun(item)} ${effectId}`;
    const scope = { effect_ids: [effectId] };
    const review = { reviewed_digest: digest };
    if (signOff !== null && !open) {
      const confirmNote = () =>
        openRowConfirmation(
          createConfirmation({ ...scope, ...review }, `Add a note to ${subject}?`, "Add the note", item.status),
        );
      return createButton("Add note", confirmNote, { subject: `to ${subject}` });
    }
    return createToolbar(
      ((RELEASABLE_STATUSES.includes(item.status) && item.later_status !== "unknown") ||
        (item.outcome === "unknown" && item.later_status === "unchanged")) &&
        signOff === null &&
        createButton(
          "Release",
          () => openConfirmation(createRelease(scope, subject, { mayHaveOtherId: item.may_have_other_id })),
          { subject },
        ),
      createButton(
        "Sign off",
        () => openRowConfirmation(createSignOff(scope, `1 ${getNoun(item)}`, review, item.status)),
        { subject },
      ),
    );
  }

  /** @type {Column<Api.WorklistItem>[]} */
  const columns = [
    STATUS_COLUMN,
    ...EFFECT_COLUMNS,
    { title: "Key", render: renderTarget },
    {
      title: "Sign-off",
      render: (item) => [
        item.sign_off && renderSignOff(item.sign_off),
        item.later_sign_offs?.map(renderSignOff),
        isDiscarded(item) && renderMuted("Discarded: it has not run, and cannot be released. "),
        item.outcome && renderMuted(MEANINGS_BY_OUTCOME[item.outcome]),
        item.may_have_other_id && renderMuted(OTHER_ID_TEXT),
        item.open && renderMuted(describeOpenReason(item)),
        createItemButton(item),
      ],
    },
  ];
  const items = createElement("div", { class: "stack" });
  let listedCategories = "";

  /** The list is loaded after the summary, so it is never older than the counts. @param {Api.WorklistSummary} summary */
  function renderSummary(summary) {
    const categories = JSON.stringify(summary.categories);
    if (listedCategories === "")
      items.append(
        ...createFilteredList(context, FILTERS, { path, columns, emptyText: "The worklist is empty." }, changes),
      );
    else if (categories !== listedCategories) reloadItems();
    listedCategories = categories;
    displayedSummary = summary;
    return renderCategories(summary, createCategoryButton);
  }

  return [
    createReopenedView(context),
    createCard(
      "Worklist",
      "A person must follow up these effects. Some have left the system, and some are held: see their status.",
      createAsyncView(
        context.signal,
        () => getJson(`${path}/summary`, {}, context.signal),
        renderSummary,
        () => true,
      ),
    ),
    createCard("Effects", null, items),
  ];
}
