import { getJson, postJson } from "../../lib/api.js";
import { createAsyncView } from "../../ui/async-view.js";
import { openConfirmation, openCurrentConfirmation } from "../../ui/dialog.js";
import { createElement } from "../../ui/dom.js";
import { createButton } from "../../ui/forms.js";
import { createBadge, createCard, createNotice, renderGaps } from "../../ui/layout.js";
import { createChoiceFilter, createFilteredList } from "../../ui/list.js";
import {
  createCountColumn,
  createTable,
  createTextColumn,
  EFFECT_COLUMNS,
  SERVICE_COLUMN,
  STATUS_COLUMN,
} from "../../ui/table.js";
import { formatCount, formatQuantity, renderMuted, renderText, renderTime } from "../../ui/text.js";

/** @typedef {Api.WorklistSummary["categories"][0]} Category */

const MEANINGS_BY_STATUS = new Map([
  ["irreversible", "Executed, and cannot be reversed."],
  ["unknown", "May have been executed."],
  ["compensation_failed", "Executed, and its compensation failed."],
  ["changed", "Attempted. The repaired history has another payload, which is not executed."],
  ["held", "Not executed. Release it with `untaint repair release`, or sign it off to discard it."],
  ["reconciliation_failed", "Attempted, and its reconciler failed: book the difference."],
  ["changed_effect", "Withheld, not executed: it differs from an effect that an earlier run may have executed."],
  ["compensated_effect", "Withheld, not executed again: the repair compensated it."],
  ["new_effect", "Withheld, not executed: the original request did not emit it."],
  ["undone_effect", "On an earlier worklist, and now undone: do not execute it, and reverse it if it is in effect."],
  ["expired_request_effect", "Cancelled, not executed. Its request is past the retention, and keeps its writes."],
]);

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
  return [
    renderGaps("The worklist is incomplete", summary),
    open > 0 && createNotice("warning", `${formatCount(open)} of ${formatQuantity(total, "effect")} open.`),
    open === 0 && !summary.incomplete && createNotice("success", "No effect is open."),
    total > 0 && createTable(columns, categories, ""),
  ];
}

/** @param {Api.SignOff} signOff */
function renderSignOff({ actor, time, note }) {
  return [renderText(note), createElement("div", {}, renderMuted([renderText(actor), ", ", renderTime(time)]))];
}

/** @param {RepairContext} context */
export function renderWorklistTab(context) {
  const path = `${context.path}/worklist`;
  /** @type {Api.WorklistSummary | null} */
  let displayedSummary = null;
  const changes = new EventTarget();
  const reloadItems = () => changes.dispatchEvent(new Event("change"));

  /** @param {object} scope @param {string} title @param {string} confirmLabel @returns {import("../../ui/dialog.js").Confirmation} */
  function createConfirmation(scope, title, confirmLabel) {
    return {
      title,
      description: "Your name and note are stored with each effect and in the audit log.",
      fields: [{ name: "note", label: "What was done about it", isRequired: true }],
      confirmLabel,
      style: "primary",
      onConfirm: ({ note }) => postJson(`${path}/sign-offs`, { ...scope, note }).finally(reloadItems),
    };
  }

  /** @param {Category} category @param {Api.WorklistSummary} summary */
  function createCategoryConfirmation({ service, type, status }, { categories }) {
    const current = categories.find(
      (other) => other.service === service && other.type === type && other.status === status,
    );
    if (!current?.open) throw new Error("No such effect is open any more.");
    return createConfirmation(
      {
        service,
        type,
        status,
        reviewed_total: current.total,
        reviewed_open: current.open,
        reviewed_digest: current.digest,
      },
      `Sign off ${formatQuantity(current.open, "effect")}?`,
      "Sign off",
    );
  }

  /** Confirms the displayed summary, and a newer one only after the dialog has reported a refusal. @param {Category} category */
  function confirmCategory(category) {
    let reviewedSummary = displayedSummary;
    openCurrentConfirmation(async (signal) => {
      /** @type {Api.WorklistSummary} */
      const summary = reviewedSummary ?? (await getJson(`${path}/summary`, {}, signal));
      reviewedSummary = null;
      return createCategoryConfirmation(category, summary);
    });
  }

  /** @param {Category} category */
  function createCategoryButton(category) {
    if (!context.isOperator) return createBadge("open");
    return createButton(category.open === 1 ? "Sign off" : "Sign off all", () => confirmCategory(category), {
      subject: `${category.status} ${category.type} effects of ${category.service}`,
    });
  }

  /** @param {Api.WorklistItem} item */
  function createItemButton(item) {
    const { effect_id: effectId, sign_off: signOff, open, repeated, undone_by_repair: undoingRepairId } = item;
    if (!open && signOff === null && item.later_status) return renderMuted(`No action: it is now ${item.later_status}.`);
    if (!open && signOff === null)
      return renderMuted(
        undoingRepairId
          ? `Do not execute it: repair ${undoingRepairId} has undone its request. See that repair's worklist.`
          : "A later run has repeated it: see its other worklist.",
      );
    if (!context.isOperator) return open && createBadge("open");
    const subject = `effect ${effectId}`;
    const scope = { effect_ids: [effectId], ...(repeated && { reviewed_repeated: 1 }) };
    /** @param {string} title @param {string} confirmLabel */
    const confirmNote = (title, confirmLabel) => openConfirmation(createConfirmation(scope, title, confirmLabel));
    return signOff === null || open
      ? createButton("Sign off", () => confirmNote("Sign off 1 effect?", "Sign off"), { subject })
      : createButton("Add note", () => confirmNote(`Add a note to ${subject}?`, "Add the note"), {
          subject: `to ${subject}`,
        });
  }

  /** @type {Column<Api.WorklistItem>[]} */
  const columns = [
    ...EFFECT_COLUMNS,
    {
      title: "Sign-off",
      render: (item) => [
        item.sign_off && renderSignOff(item.sign_off),
        item.later_sign_offs?.map(renderSignOff),
        item.open && item.repeated && renderMuted("A restored request relies on it: it must be in effect once. "),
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
    createCard(
      "Worklist",
      "A person must follow up these effects. Some have left the system, and some were withheld: see their status.",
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
