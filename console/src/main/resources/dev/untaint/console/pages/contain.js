import { getJson, postJson } from "../lib/api.js";
import { parseTime } from "../lib/time.js";
import { createAsyncView, createSlot } from "../ui/async-view.js";
import { openConfirmation } from "../ui/dialog.js";
import { createButton, createFields, createForm } from "../ui/forms.js";
import { createCard, createHeading, createNotice } from "../ui/layout.js";
import { createTable, PRINCIPAL_COLUMN } from "../ui/table.js";
import { formatCount, formatQuantity, renderMuted, renderText, renderTime } from "../ui/text.js";

/** @type {Field[]} */
const FIELDS = [
  { name: "principal", label: "Principal", isRequired: true },
  { name: "from", label: "Compromised since", placeholder: "optional, e.g. 5h ago" },
];

/** @type {Column<Api.Containments["containments"][0]>[]} */
const COLUMNS = [
  PRINCIPAL_COLUMN,
  { title: "Compromised since", render: (row) => (row.from ? renderTime(row.from) : renderMuted("start of history")) },
  { title: "Contained at", render: (row) => renderTime(row.created_at) },
  {
    title: "Tainted requests",
    render: (row) =>
      row.problem ?? (row.tainted_requests === null ? renderMuted("tracing…") : formatCount(row.tainted_requests)),
  },
];

/** @param {string} principal */
function createLiftButton(principal) {
  const confirmLift = () =>
    openConfirmation({
      title: "Lift the containment?",
      description: [
        "Commands of ",
        renderText(principal),
        " will be accepted again. Held effects that no repair has cancelled will be executed.",
      ],
      confirmLabel: "Lift and release effects",
      onConfirm: () => postJson("/containments/lift", { principal }),
    });
  return createButton("Lift", confirmLift, { subject: principal });
}

/** @param {Api.Containments} status @param {boolean} isOperator */
function renderContainments(status, isOperator) {
  /** @type {typeof COLUMNS} */
  const actionColumns = isOperator ? [{ title: "Action", render: (row) => createLiftButton(row.principal) }] : [];
  const waitingText = status.waiting_for.length === 0 ? "" : ` Waiting for ${status.waiting_for.join(", ")}.`;
  const notice = status.in_force
    ? createNotice("success", `In force. ${formatQuantity(status.held_effects, "effect")} held.${waitingText}`)
    : createNotice("warning", `The last change is not in force yet.${waitingText}`);
  return [
    (status.containments.length > 0 || !status.in_force) && notice,
    createTable([...COLUMNS, ...actionColumns], status.containments, "No principal is contained."),
  ];
}

/** @param {PageContext} context */
export function renderContainPage({ query, signal, isOperator }) {
  const list = createSlot(signal);
  const showList = () =>
    list.show((listSignal) =>
      createAsyncView(
        listSignal,
        () => getJson("/containments", {}, listSignal),
        (status) => renderContainments(status, isOperator),
        () => true,
      ),
    );
  const form = createForm({
    content: createFields(FIELDS, query),
    submitLabel: "Contain",
    style: "destructive",
    onSubmit: ({ principal, from }) => postJson("/containments", { principal, from: parseTime(from) }).then(showList),
  });
  showList();
  return [
    createHeading("Contain", "Stop the damage while you investigate. Containment changes no data, and can be lifted."),
    isOperator &&
      createCard(
        "Contain a principal",
        "Its commands are refused, and the effects of all requests that it tainted are held. Its queries are still served.",
        form,
      ),
    createCard("Contained principals", null, list.element),
  ];
}
