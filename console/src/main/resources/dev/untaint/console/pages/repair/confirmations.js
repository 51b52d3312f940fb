// The confirmations without which a repair does not commit.

/** @type {Record<string, string>} */
const LABELS_BY_NAME = {
  keep_pinned_writes: "Keep the marked writes to pinned fields",
  allow_compensations: "Compensate these effects",
  allow_moved_requests: "Move requests to other keys",
  allow_marked_children: "Remove the timers and jobs of requests that are kept",
  allow_history_gaps: "Repair despite the lost history",
  allow_legacy_operations: "Repeat the operations of an earlier release",
  allow_other_code: "Run calls with other code than at their time",
};

/** Returns one required checkbox for each confirmation, named as in the body of an apply. @param {Api.Summary} summary @returns {Field[]} */
export function createConfirmationFields({ required_confirmations: confirmations = [] }) {
  return confirmations.map(({ name, description }) => ({
    name,
    label: LABELS_BY_NAME[name] ?? name,
    hint: `Required, because ${description}.`,
    type: "checkbox",
    isRequired: true,
  }));
}

/** Replaces the parameter and the command-line option that a message of the server names. @param {string} message */
export function replaceConfirmationNames(message) {
  return message.replace(/(?<=which requires )(\w+)(?: \(--[\w-]+\))?/g, (text, name) =>
    name in LABELS_BY_NAME ? `the confirmation “${LABELS_BY_NAME[name]}”` : text,
  );
}
