import { ApiError, getJson, postJson } from "../lib/api.js";
import { parseTimeRange } from "../lib/input.js";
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
      row.tainted_requests === null
        ? renderMuted(row.problem ? "unknown" : "tracing…")
        : formatCount(row.tainted_requests),
  },
];

/** @param {Api.Containments} status */
export function describeHeld({ held_effects: effectCount, held_children: childCount, uncounted }) {
  const counts = `${formatQuantity(effectCount, "effect")} and ${formatQuantity(childCount, "child request")}`;
  return `${uncounted.length === 0 ? "" : "At least "}${counts} held.`;
}

/**
 * Confirms a call that releases holds. The server refuses it if more is held by then than the dialog's bound.
 * @param {Api.Containments} status @param {string} path @param {object} body
 * @param {{title: string, description: Content, confirmLabel: string}} texts
 */
function confirmRelease(status, path, body, texts) {
  const boundField = {
    name: "maxHeld",
    label: "Release at most",
    type: "number",
    value: String(status.held_effects + status.held_children),
    hint: "Effects and child requests. Leave it empty to release any number.",
  };
  openConfirmation({
    ...texts,
    fields: [boundField],
    onConfirm: ({ maxHeld }) => postJson(path, { ...body, max_held: maxHeld === "" ? null : Number(maxHeld) }),
  });
}

/** @param {string} principal @param {Api.Containments} status */
function createLiftButton(principal, status) {
  const texts = {
    title: "Lift the containment?",
    description: [
      "Commands of ",
      renderText(principal),
      ` will be accepted again. ${describeHeld(status)} They will be executed, as will those that are not due yet, unless another containment holds them.`,
    ],
    confirmLabel: "Lift and release effects",
  };
  return createButton("Lift", () => confirmRelease(status, "/containments/lift", { principal }, texts), {
    subject: principal,
  });
}

/**
 * Contains a principal, after a confirmation if the server asks for one.
 * @param {object} body @param {AbortSignal} signal
 */
async function containPrincipal(body, signal) {
  try {
    await postJson("/containments", body);
  } catch (error) {
    if (!(error instanceof ApiError && error.code?.startsWith("unconfirmed_"))) throw error;
    const description = renderText(error.message);
    if (error.code === "unconfirmed_narrowing") {
      const texts = { title: "Narrow the containment?", description, confirmLabel: "Narrow and release effects" };
      confirmRelease(
        await getJson("/containments", {}, signal),
        "/containments",
        { ...body, allow_narrowing: true },
        texts,
      );
    } else {
      openConfirmation({
        title: "Contain an unknown principal?",
        description,
        confirmLabel: "Contain it anyway",
        onConfirm: () => postJson("/containments", { ...body, allow_unknown: true }),
      });
    }
  }
}

/** @param {Api.Containments} status @param {boolean} isOperator */
function renderContainments(status, isOperator) {
  /** @type {typeof COLUMNS} */
  const actionColumns = isOperator
    ? [{ title: "Action", render: (row) => createLiftButton(row.principal, status) }]
    : [];
  const waitingText = status.waiting_for.length === 0 ? "" : ` Waiting for ${status.waiting_for.join(", ")}.`;
  const notice = status.in_force
    ? createNotice("success", `In force. ${describeHeld(status)}${waitingText}`)
    : createNotice("warning", `The last change is not in force yet.${waitingText}`);
  return [
    (status.containments.length > 0 || !status.in_force) && notice,
    status.warnings.map((warning) => createNotice("warning", renderText(warning))),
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
    async onSubmit(values) {
      const { from } = await parseTimeRange(values, signal);
      await containPrincipal({ principal: values.principal, from }, signal);
      showList();
    },
  });
  showList();
  return [
    createHeading("Contain", "Stop the damage while you investigate. Containment changes no data, and can be lifted."),
    isOperator &&
      createCard(
        "Contain a principal",
        "Its commands are refused. Its child requests, and the effects of all requests that it tainted, are held. Its queries are still served.",
        form,
      ),
    createCard("Contained principals", null, list.element),
  ];
}
