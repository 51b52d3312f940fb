// The confirmation of an action that changes the cluster.

import { createElement } from "./dom.js";
import { createButton, createFields, createForm } from "./forms.js";

/**
 * Opens a modal dialog, which stays open with the error if onConfirm fails. Unless a field is empty, the focus starts on
 * "Go back", so that a repeated Enter key confirms nothing.
 * @param {{title: string, description: Content, confirmLabel: string, fields?: Field[],
 *   style?: import("./forms.js").ButtonStyle, onConfirm: (values: Record<string, string>) => Promise<unknown>}} options
 */
export function openConfirmation({ title, description, confirmLabel, fields = [], style = "destructive", onConfirm }) {
  const dialog = createElement("dialog", { "aria-label": title });
  const backButton = createButton("Go back", () => dialog.close());
  backButton.autofocus = fields.every((field) => field.value !== undefined);
  const content = [createElement("h2", {}, title), createElement("p", {}, description), createFields(fields)];
  /** @param {Record<string, string>} values */
  const onSubmit = (values) => onConfirm(values).then(() => dialog.close());
  dialog.append(
    createForm({ content, submitLabel: confirmLabel, onSubmit, style, layout: "stack", actions: backButton }),
  );
  dialog.addEventListener("close", () => dialog.remove());
  document.body.append(dialog);
  dialog.showModal();
}
