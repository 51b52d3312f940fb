// The draft of the Select page, and its conversion to a selector.

import { onSessionChange } from "./session.js";
import { parseTime } from "./time.js";

/** The values of the Select page's fields, by name. They outlive navigation, but not the session. @type {Record<string, string>} */
export let draft = {};

export function clearDraft() {
  draft = {};
}

onSessionChange(clearDraft);

/** @param {string} [text] */
export function splitList(text = "") {
  const items = text.split(/[\s,]+/).filter(Boolean);
  return items.length === 0 ? undefined : [...new Set(items)];
}

/** @param {string} name the name of a list field @param {string[]} items */
export function addToDraft(name, items) {
  draft[name] = [...new Set([...(splitList(draft[name]) ?? []), ...items])].join("\n");
}

/** @param {string} name the name of a list field @param {string} item */
export function removeFromDraft(name, item) {
  draft[name] = (splitList(draft[name]) ?? []).filter((other) => other !== item).join("\n");
}

/** @param {Record<string, string>} values @returns {Api.Selector} */
export function createSelector(values) {
  const exclude = {
    request_ids: splitList(values.excluded_request_ids),
    trace_ids: splitList(values.excluded_trace_ids),
    handlers: splitList(values.excluded_handlers),
  };
  const selector = {
    principal: values.principal || undefined,
    from: parseTime(values.from),
    to: parseTime(values.to),
    service: values.service?.trim() || undefined,
    handler: values.handler?.trim() || undefined,
    request_ids: splitList(values.request_ids),
    trace_ids: splitList(values.trace_ids),
    exclude: Object.values(exclude).some(Boolean) ? exclude : undefined,
  };
  if (!selector.principal && !selector.request_ids && !selector.trace_ids) {
    throw new Error("Enter a principal, request ids or trace ids.");
  }
  return selector;
}
