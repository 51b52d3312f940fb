import { ApiError, getJson, postJson, postSequencedChange } from "../lib/api.js";
import { parseTimeRange } from "../lib/input.js";
import { createAsyncView, createSlot } from "../ui/async-view.js";
import { openConfirmation, openCurrentConfirmation } from "../ui/dialog.js";
import { createButton, createFields, createForm } from "../ui/forms.js";
import { createCard, createHeading, createNotice } from "../ui/layout.js";
import { createTable, PRINCIPAL_COLUMN } from "../ui/table.js";
import { formatCount, formatQuantity, renderMuted, renderText, renderTime } from "../ui/text.js";

/** @type {Field[]} */
const FIELDS = [
  { name: "principal", label: "Principal", isRequired: true },
  { name: "from", label: "Compromised since", placeholder: "optional, e.g. 5h ago" },
];

/** @type {Field} */
const FORGED_BOOKINGS_FIELD = {
  name: "allow_forged_bookings",
  label: "Also release what follows from those bookings",
  type: "checkbox",
  isRequired: true,
};

/** @type {Column<Api.Containments["containments"][0]>[]} */
const COLUMNS = [
  PRINCIPAL_COLUMN,
  { title: "Compromised since", render: (row) => (row.from ? renderTime(row.from) : renderMuted("start of history")) },
  { title: "Last changed", render: (row) => renderTime(row.created_at) },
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
 * Confirms a call that releases holds of a principal. The server refuses it if more is held by then than the dialog's bound.
 * @param {string} path @param {{principal: string, [member: string]: unknown}} body
 * @param {{title: string, confirmLabel: string, describe: (status: Api.Containments) => Content}} texts
 */
function confirmRelease(path, body, { describe, ...texts }) {
  /** @type {Field[]} Empty until the server has asked for that confirmation. */
  let confirmationFields = [];
  openCurrentConfirmation(async (signal) => {
    /** @type {Api.Containments} */
    const status = await getJson("/containments", {}, signal);
    const findCreationTime = (/** @type {Api.Containments} */ { containments }) =>
      containments.find(({ principal }) => principal === body.principal)?.created_at;
    if (findCreationTime(status) === undefined) throw new Error("This principal is no longer contained.");
    async function verifyContainment() {
      if (findCreationTime(await getJson("/containments", {}, signal)) !== findCreationTime(status))
        throw new ApiError(
          409,
          "Nothing was released: the containment was lifted or changed after this dialog opened.",
        );
    }
    const boundField = {
      name: "maxHeld",
      apiName: "max_held",
      label: "Release at most",
      type: "number",
      value: String(status.held_effects + status.held_children),
      hint: "Effects and child requests. Leave it empty to release any number.",
    };
    return {
      ...texts,
      description: [
        describe(status),
        status.uncounted.length > 0 &&
          ` There is no count for ${status.uncounted.join(", ")}, so any maximum is refused. Wait until they respond, or leave it empty.`,
      ],
      fields: [boundField, ...confirmationFields],
      async onConfirm({ maxHeld }) {
        const confirmations = Object.fromEntries(confirmationFields.map(({ name }) => [name, true]));
        const request = { ...body, ...confirmations, max_held: maxHeld === "" ? null : Number(maxHeld) };
        try {
          await postSequencedChange(path, request, verifyContainment);
        } catch (error) {
          if (error instanceof ApiError && error.code === "unconfirmed_forged_bookings")
            confirmationFields = [FORGED_BOOKINGS_FIELD];
          throw error;
        }
      },
    };
  });
}

/** @param {string} principal */
function createLiftButton(principal) {
  const texts = {
    title: "Lift the containment?",
    /** @param {Api.Containments} status */
    describe: (status) => [
      "Commands of ",
      renderText(principal),
      ` will be accepted again. ${describeHeld(status)} They will be executed, as will those that are not due yet, unless another containment holds them.`,
    ],
    confirmLabel: "Lift and release effects",
  };
  return createButton("Lift", () => confirmRelease("/containments/lift", { principal }, texts), { subject: principal });
}

/**
 * Contains a principal, after a confirmation if the server asks for one.
 * @param {{principal: string, from: string | null}} body
 */
async function containPrincipal(body) {
  try {
    await postJson("/containments", body);
  } catch (error) {
    if (!(error instanceof ApiError && error.code?.startsWith("unconfirmed_"))) throw error;
    if (error.code === "unconfirmed_narrowing") {
      confirmRelease(
        "/containments",
        { ...body, allow_narrowing: true },
        {
          title: "Narrow the containment?",
          describe: (status) => [
            "The principal is already contained from an earlier time. ",
            describeHeld(status),
            " Those that only its requests before ",
            renderTime(body.from),
            " have tainted will be executed.",
          ],
          confirmLabel: "Narrow and release effects",
        },
      );
    } else {
      openConfirmation({
        title: "Contain an unknown principal?",
        description: renderText(error.message),
        confirmLabel: "Contain it anyway",
        onConfirm: () => postJson("/containments", { ...body, allow_unknown: true }),
      });
    }
  }
}

/** @param {Api.Containments} status @param {boolean} isOperator */
function renderContainments(status, isOperator) {
  /** @type {typeof COLUMNS} */
  const actionColumns = isOperator ? [{ title: "Action", render: (row) => createLiftButton(row.principal) }] : [];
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
      await containPrincipal({ principal: values.principal, from });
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
