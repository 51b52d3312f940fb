// Buttons, fields and forms.

import { ApiError } from "../lib/api.js";
import { createElement, replaceContent } from "./dom.js";
import { renderError } from "./layout.js";
import { escapeCharacter, renderText } from "./text.js";

/** @typedef {"primary" | "destructive" | "secondary"} ButtonStyle */

/** An input element drops line breaks, so it shows them escaped. @type {WeakMap<object, {escaped: string, original: string}>} */
const initialValuesByInput = new WeakMap();

/** A message names a parameter in its first word, or in the advice at its end. The text between may be the user's. */
const API_NAME = /^[\w.]+|(?<=; use )\w+$/g;

/** @type {Field[]} */
export const TIME_RANGE_FIELDS = [
  { name: "from", label: "From", placeholder: "e.g. 5h ago" },
  { name: "to", label: "To", placeholder: "e.g. 2027-01-07 10:00Z" },
];

/**
 * @param {string} label @param {() => void} onClick
 * @param {{style?: ButtonStyle, subject?: string}} [options] subject tells buttons with the same label apart
 */
export function createButton(label, onClick, { style = "secondary", subject } = {}) {
  const button = createElement(
    "button",
    // With another label it has another action, so patchContent must replace it.
    { type: "button", class: style, "data-label": label, "aria-label": subject && `${label} ${subject}` },
    label,
  );
  button.addEventListener("click", onClick);
  return button;
}

/** @param {Field} field @param {Record<string, string>} [values] initial values by field name */
export function createField(
  { name, apiName = name, label, value, placeholder, hint, isRequired, type = "text", options },
  values = {},
) {
  const attributes = {
    name,
    placeholder,
    required: isRequired,
    autocomplete: "off",
    spellcheck: "false",
    "aria-label": label,
    "data-api-name": apiName,
  };
  if (type === "checkbox") {
    const text = createElement("span", {}, label, hint && createElement("small", {}, renderText(hint)));
    // A required one confirms figures that may have changed, so it is never checked in advance.
    const input = createElement("input", { ...attributes, type, checked: !isRequired && value === "on" });
    return createElement("label", { class: "field checkbox" }, input, text);
  }
  let control;
  if (options) {
    const items = Object.entries(options).map(([option, text]) => createElement("option", { value: option }, text));
    control = createElement("select", attributes, items);
  } else {
    control =
      type === "textarea"
        ? createElement("textarea", { ...attributes, rows: 3 })
        : createElement("input", { ...attributes, type });
  }
  const original = values[name] ?? value ?? control.value;
  const escaped = type === "textarea" ? original : original.replace(/[\r\n]/g, escapeCharacter);
  control.value = escaped;
  initialValuesByInput.set(control, { escaped, original });
  return createElement(
    "label",
    { class: "field" },
    createElement("span", {}, label),
    control,
    hint && createElement("small", {}, hint),
  );
}

/** @param {Field[]} fields @param {Record<string, string>} [values] */
export function createFields(fields, values) {
  return fields.map((field) => createField(field, values));
}

/** @param {HTMLFormElement} form */
export function getFormValues(form) {
  const entries = [...new FormData(form)].map(([name, value]) => {
    const initial = initialValuesByInput.get(form.elements.namedItem(name) ?? form);
    return [name, initial?.escaped === value ? initial.original : String(value)];
  });
  return /** @type {Record<string, string>} */ (Object.fromEntries(entries));
}

/** Renders an error, with the labels of the form's fields in place of their API names. @param {HTMLFormElement} form @param {unknown} error */
function renderFormError(form, error) {
  if (!(error instanceof ApiError)) return renderError(error);
  const controls = [...form.querySelectorAll("[data-api-name]")];
  /** @param {string} text */
  function replaceName(text) {
    const control = controls.find(
      (other) => other.getAttribute("data-api-name") === text || other.getAttribute("name") === text,
    );
    return control ? `“${control.ariaLabel}”` : text;
  }
  return renderError(error.message.replace(API_NAME, replaceName));
}

/**
 * A form that ignores submissions while one is running, and shows the error that onSubmit throws.
 * @param {{content: Content, submitLabel: string, onSubmit: (values: Record<string, string>) => unknown,
 *   layout?: "inline" | "stack", style?: ButtonStyle, actions?: Content}} options
 */
export function createForm({ content, submitLabel, onSubmit, layout = "inline", style = "primary", actions }) {
  const errorView = createElement("div", { class: "stack form-error" });
  const buttons = createElement(
    "div",
    { class: "toolbar" },
    createElement("button", { class: style }, submitLabel),
    actions,
  );
  const form = createElement("form", { class: layout }, content, buttons, errorView);
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    if (form.ariaBusy === "true") return;
    form.ariaBusy = "true";
    replaceContent(errorView, null);
    try {
      await onSubmit(getFormValues(form));
    } catch (error) {
      replaceContent(errorView, renderFormError(form, error));
    } finally {
      form.ariaBusy = null;
    }
  });
  return form;
}
