// The confirmation of an action that changes the cluster.

import { ApiError } from "../lib/api.js";
import { createElement, replaceContent } from "./dom.js";
import { createButton, createFields, createForm } from "./forms.js";
import { createLoadingState, createToolbar, renderError } from "./layout.js";

const CONFLICT_STATUS = 409;
const RETRY_MILLIS = 2000;
/** How long the button stays disabled after a reload, so that a click meant for the old figures confirms nothing. */
const RECONFIRM_DELAY_MILLIS = 1000;

/**
 * @typedef {{title: string, description: Content, confirmLabel: string, fields?: Field[],
 *   style?: import("./forms.js").ButtonStyle, onConfirm: (values: Record<string, string>) => Promise<unknown>}} Confirmation
 */

/** @param {HTMLFormElement} form */
function delaySubmission(form) {
  const button = /** @type {HTMLButtonElement} */ (form.querySelector("button:not([type])"));
  button.disabled = true;
  setTimeout(() => (button.disabled = false), RECONFIRM_DELAY_MILLIS);
}

/** Confirms an action whose description does not depend on the cluster's state. @param {Confirmation} confirmation */
export function openConfirmation(confirmation) {
  openCurrentConfirmation(async () => confirmation);
}

/**
 * Opens a modal dialog with what load reads from the cluster. If onConfirm fails, it stays open with the error, and after
 * a conflict it is loaded again. Unless a field is empty, the focus starts on "Go back", so that a repeated Enter key
 * confirms nothing.
 * @param {(signal: AbortSignal) => Promise<Confirmation>} load
 * @param {(signal: AbortSignal) => Content} [renderPending] what the dialog shows while load runs
 */
export function openCurrentConfirmation(load, renderPending) {
  const dialog = createElement("dialog", { "aria-label": "Confirmation" });
  const controller = new AbortController();
  const backButton = createButton("Go back", () => dialog.close());

  /** @param {...Content} content */
  function showContent(...content) {
    replaceContent(dialog, createElement("div", { class: "stack" }, content));
    const emptyField = [...dialog.querySelectorAll("input")].find((input) => input.value === "");
    (emptyField ?? backButton).focus();
  }

  /** @param {Confirmation} confirmation @param {Record<string, string>} enteredValues kept in fields without a default */
  function createConfirmationForm(confirmation, enteredValues) {
    const { title, description, confirmLabel, fields = [], style = "destructive", onConfirm } = confirmation;
    dialog.ariaLabel = title;
    const content = [
      createElement("h2", {}, title),
      createElement("p", {}, description),
      createFields(fields.map((field) => ({ value: enteredValues[field.name], ...field }))),
    ];
    /** @param {Record<string, string>} values */
    async function onSubmit(values) {
      try {
        await onConfirm(values);
        dialog.close();
      } catch (error) {
        if (!(error instanceof ApiError && error.status === CONFLICT_STATUS)) throw error;
        await showConfirmation(values, renderError(error));
      }
    }
    return createForm({ content, submitLabel: confirmLabel, onSubmit, style, layout: "stack", actions: backButton });
  }

  /** @param {Record<string, string>} enteredValues @param {Content} refusal */
  async function showConfirmation(enteredValues, refusal) {
    const loading = new AbortController();
    const pending = renderPending?.(AbortSignal.any([controller.signal, loading.signal]));
    showContent(createLoadingState("Reading the current state…"), pending, createToolbar(backButton), refusal);
    try {
      const form = createConfirmationForm(await load(controller.signal), enteredValues);
      if (refusal !== null) delaySubmission(form);
      showContent(form, refusal);
    } catch (error) {
      showContent(renderError(error), createToolbar(backButton), refusal);
      if (!(error instanceof ApiError && error.isTransient)) return;
      setTimeout(() => dialog.isConnected && showConfirmation(enteredValues, refusal), RETRY_MILLIS);
    } finally {
      loading.abort();
    }
  }

  // The second click of a double click can hit a button that appeared after the first. detail is the click count.
  dialog.addEventListener("click", (event) => {
    if (event.detail > 1) event.preventDefault();
  });
  dialog.addEventListener("close", () => {
    controller.abort();
    dialog.remove();
  });
  document.body.append(dialog);
  dialog.showModal();
  void showConfirmation({}, null);
}
