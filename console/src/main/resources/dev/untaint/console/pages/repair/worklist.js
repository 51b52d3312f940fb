import { getJson, postJson } from "../../lib/api.js";
import { parseLocation } from "../../lib/location.js";
import { createAsyncView, createSlot } from "../../ui/async-view.js";
import { openConfirmation } from "../../ui/dialog.js";
import { createElement } from "../../ui/dom.js";
import { createButton } from "../../ui/forms.js";
import { createBadge, createCard, createNotice } from "../../ui/layout.js";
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

/** @typedef {(scope: object, effectCount: number, subject: string, isSigned?: boolean) => Content} CreateSignOffButton */

/** @type {Field[]} */
const FILTERS = [
  { name: "service", label: "Service" },
  { name: "type", label: "Type" },
  createChoiceFilter("status", "Status", [
    "irreversible",
    "unknown",
    "compensation_failed",
    "changed",
    "held",
    "reconciliation_failed",
    "changed_effect",
    "compensated_effect",
    "new_effect",
  ]),
  { name: "open", label: "Sign-off", options: { "": "any", true: "open" } },
];

/** @param {Api.WorklistSummary} summary @param {CreateSignOffButton} createSignOffButton */
function renderCategories({ total, open, categories }, createSignOffButton) {
  /** @type {Column<(typeof categories)[0]>[]} */
  const columns = [
    STATUS_COLUMN,
    SERVICE_COLUMN,
    createTextColumn("Type", "type"),
    createCountColumn("Total", "total"),
    createCountColumn("Open", "open"),
    {
      title: "Sign-off",
      render: ({ service, type, status, open: openCount, total: totalCount }) =>
        openCount === 0
          ? createBadge("done")
          : createSignOffButton(
              { service, type, status, reviewed_total: totalCount, reviewed_open: openCount },
              openCount,
              `${status} ${type} effects of ${service}`,
            ),
    },
  ];
  return [
    open === 0
      ? createNotice("success", "No effect is open.")
      : createNotice("warning", `${formatCount(open)} of ${formatQuantity(total, "effect")} open.`),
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
  const slot = createSlot(context.signal);

  /** @type {CreateSignOffButton} */
  function createSignOffButton(scope, effectCount, subject, isSigned = false) {
    const confirmSignOff = () =>
      openConfirmation({
        title: isSigned ? `Add a note to ${subject}?` : `Sign off ${formatQuantity(effectCount, "effect")}?`,
        description: "Your name and note are stored with each effect and in the audit log.",
        fields: [{ name: "note", label: "What was done about it", isRequired: true }],
        confirmLabel: isSigned ? "Add the note" : "Sign off",
        style: "primary",
        onConfirm: ({ note }) => postJson(`${path}/sign-offs`, { ...scope, note }).finally(showWorklist),
      });
    if (isSigned) return context.isOperator && createButton("Add note", confirmSignOff, { subject: `to ${subject}` });
    return context.isOperator
      ? createButton(effectCount === 1 ? "Sign off" : "Sign off all", confirmSignOff, { subject })
      : createBadge("open");
  }

  /** @param {Api.WorklistItem} item */
  function createReleaseButton(item) {
    /** @param {Record<string, string>} values */
    async function releaseEffect({ note }) {
      const body = { effect_ids: [item.effect_id], note };
      const { released } = await postJson(`${path}/releases`, body).finally(showWorklist);
      if (released.length === 0) throw new Error("A later repair has cancelled or paired this effect.");
    }
    const confirmRelease = () =>
      openConfirmation({
        title: `Release effect ${item.effect_id}?`,
        description: "The service executes it with this payload. That cannot be undone.",
        fields: [{ name: "note", label: "Why it is released", isRequired: true }],
        confirmLabel: "Release the effect",
        onConfirm: releaseEffect,
      });
    return createButton("Release", confirmRelease, { subject: `effect ${item.effect_id}` });
  }

  /** @type {Column<Api.WorklistItem>[]} */
  const columns = [
    ...EFFECT_COLUMNS,
    {
      title: "Sign-off",
      render: (item) => [
        item.sign_off && renderSignOff(item.sign_off),
        item.later_sign_offs?.map(renderSignOff),
        createSignOffButton({ effect_ids: [item.effect_id] }, 1, `effect ${item.effect_id}`, item.sign_off !== null),
        context.isOperator && item.status === "held" && item.sign_off === null && createReleaseButton(item),
      ],
    },
  ];

  function showWorklist() {
    slot.show((signal) => [
      createCard(
        "Worklist",
        "These effects left the system or are held, and a person must follow them up.",
        createAsyncView(
          signal,
          () => getJson(`${path}/summary`, {}, signal),
          (summary) => renderCategories(summary, createSignOffButton),
        ),
      ),
      createCard(
        "Effects",
        null,
        createFilteredList({ ...context, signal, query: parseLocation().query }, FILTERS, {
          path,
          columns,
          emptyText: "The worklist is empty.",
        }),
      ),
    ]);
  }

  showWorklist();
  return slot.element;
}
