// Buttons, fields and forms.

import { createElement, replaceContent } from "./dom.js";
import { renderError } from "./layout.js";
import { escapeCharacter } from "./text.js";

/** @typedef {"primary" | "destructive" | "secondary"} ButtonStyle */

/** An input element drops line breaks, so it shows them escaped. @type {WeakMap<object, {escaped: string, original: string}>} */
const initialValuesByInput = new WeakMap();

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
  { name, label, value, placeholder, hint, isRequired, type = "text", options },
  values = {},
) {
  const attributes = {
    name,
    placeholder,
    required: isRequired,
    autocomplete: "off",
    spellcheck: "false",
    "aria-label": label,
  };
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
      replaceContent(errorView, renderError(error));
    } finally {
      form.ariaBusy = null;
    }
  });
  return form;
}
