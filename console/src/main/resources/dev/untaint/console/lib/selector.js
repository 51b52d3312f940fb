// The draft of the Select page, and its conversion to a selector.
import { onSessionChange } from "./session.js";

const STORAGE_KEY = "untaint.draft";

/** The values of the Select page's fields, by name. They outlive a reload, but not the session. @type {Readonly<Record<string, string>>} */
export let draft = JSON.parse(sessionStorage.getItem(STORAGE_KEY) ?? "{}");
let isDraftStored = true;

// A draft beyond the storage's quota exists only in this page, so the browser asks before it discards the page.
window.addEventListener("beforeunload", (event) => isDraftStored || event.preventDefault());

/** @param {Record<string, string>} values */
export function updateDraft(values) {
  draft = { ...draft, ...values };
  sessionStorage.removeItem(STORAGE_KEY);
  try {
    sessionStorage.setItem(STORAGE_KEY, JSON.stringify(draft));
    isDraftStored = true;
  } catch {
    isDraftStored = false;
  }
}

export function clearDraft() {
  draft = {};
  updateDraft({});
}

onSessionChange(clearDraft);

/** @param {string} [text] */
export function splitList(text = "") {
  return [...new Set(text.split(/[\s,]+/).filter(Boolean))];
}

/** @param {string} name the name of a list field @param {string[]} items */
export function addToDraft(name, items) {
  updateDraft({ [name]: [...new Set([...splitList(draft[name]), ...items])].join("\n") });
}

/** @param {string} name the name of a list field @param {string} item */
export function removeFromDraft(name, item) {
  const items = splitList(draft[name]).filter((other) => other !== item);
  updateDraft({ [name]: items.join("\n") });
}

/** @param {Record<string, string>} values @param {Api.TimeRange} range @returns {Api.Selector} */
export function createSelector(values, range) {
  const include = { request_ids: splitList(values.request_ids), trace_ids: splitList(values.trace_ids) };
  const exclude = {
    request_ids: splitList(values.excluded_request_ids),
    trace_ids: splitList(values.excluded_trace_ids),
    handlers: splitList(values.excluded_handlers),
  };
  const selector = {
    principal: values.principal || undefined,
    ...range,
    service: values.service.trim() || undefined,
    handler: values.handler.trim() || undefined,
    trace_ids: values.trace_id.trim() ? splitList(values.trace_id) : undefined,
    include: Object.values(include).flat().length > 0 ? include : undefined,
    exclude: Object.values(exclude).flat().length > 0 ? exclude : undefined,
  };
  if (!selector.principal && !selector.trace_ids && !selector.include) {
    throw new Error("Enter a principal, request ids or trace ids.");
  }
  return selector;
}
