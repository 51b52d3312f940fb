// The forms that create a plan.

import { postJson, sendRequest } from "../../lib/api.js";
import { navigateTo } from "../../lib/location.js";
import { recordMatchCount } from "../../lib/review.js";
import { openConfirmation } from "../../ui/dialog.js";
import { createButton, createFields, createForm } from "../../ui/forms.js";

/** @type {Field} */
const MODE_FIELD = {
  name: "mode",
  label: "Mode",
  options: {
    replay: "Replay: remove the marked requests, and rerun the honest ones on corrected values",
    remove: "Remove: also remove every honest request that depended on them",
  },
};

/** @type {Field} */
const PINS_FIELD = {
  name: "pins",
  label: "Fields to pin",
  type: "textarea",
  value: "",
  placeholder: "service/field, one per line",
  hint: "A pinned field keeps its original writes, in this and every later repair. Pin what the outside world has copied, such as an order counter.",
};

const RESTORATIONS = [
  { mode: "resubmit", label: "Resubmit", subject: "the honest requests that this repair removed" },
  { mode: "revert", label: "Revert", subject: "all requests that this repair removed, including the marked ones" },
];

/**
 * Returns the function that creates a plan from a form's values, and opens it.
 * @param {string} path @param {object} body @param {number} [matchCount] the displayed count of the selector's matches
 */
function createPlanner(path, body, matchCount) {
  /** A retry after a lost response returns the same repair. @type {Map<string, string>} */
  const keysByValues = new Map();
  /** @param {Record<string, string>} values */
  return async (values) => {
    // randomUUID would need HTTPS.
    const key = keysByValues.get(JSON.stringify(values)) ?? crypto.getRandomValues(new Uint32Array(4)).join("-");
    keysByValues.set(JSON.stringify(values), key);
    const pins = values.pins
      .split("\n")
      .map((line) => line.trim())
      .filter(Boolean);
    const { id } = await postJson(path, { ...body, ...values, pins, idempotency_key: key });
    if (matchCount !== undefined) recordMatchCount(await (await sendRequest(`/repairs/${id}`)).json(), matchCount);
    navigateTo(`/repairs/${id}`);
  };
}

/** @param {Api.Selector} selector @param {number} matchCount */
export function createPlanForm(selector, matchCount) {
  return createForm({
    content: createFields([MODE_FIELD, PINS_FIELD]),
    submitLabel: "Plan the repair",
    layout: "stack",
    onSubmit: createPlanner("/repairs", { selector }, matchCount),
  });
}

/** A repair with a target has marked no requests, and so has no revert. @param {Api.Repair} repair one that is done */
export function createRestoreButtons({ id, target_repair_id: targetId }) {
  return RESTORATIONS.filter(({ mode }) => mode !== "revert" || targetId == null).map(({ mode, label, subject }) =>
    createButton(`${label}…`, () =>
      openConfirmation({
        title: `${label} repair ${id}?`,
        description: `A new repair restores ${subject}, and replays. No data changes until you apply its plan.`,
        confirmLabel: `Plan the ${mode}`,
        fields: [PINS_FIELD],
        style: "primary",
        onConfirm: createPlanner(`/repairs/${id}/${mode}`, {}),
      }),
    ),
  );
}
