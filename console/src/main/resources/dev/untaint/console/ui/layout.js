// The static building blocks of a page.

import { createElement } from "./dom.js";
import { renderText } from "./text.js";

/** @typedef {"info" | "success" | "warning" | "danger" | "neutral"} Severity */

/** @type {[Severity, string[]][]} */
const STATUSES_BY_SEVERITY = [
  ["success", ["done", "compensated", "completed", "accepted", "serving", "up"]],
  ["info", ["tracing", "planned", "staging", "fencing", "applying", "running", "compensable", "read"]],
  [
    "warning",
    [
      "tainted",
      "unknown",
      "write",
      "open",
      "changed",
      "held",
      "held_child",
      "changed_effect",
      "compensated_effect",
      "new_effect",
      "undone_effect",
      "expired_request_effect",
    ],
  ],
  [
    "danger",
    [
      "marked",
      "blocked",
      "irreversible",
      "compensation_failed",
      "reconciliation_failed",
      "missing_consequence",
      "uncertain_consequence",
      "failed",
      "effect",
      "down",
    ],
  ],
  ["warning", ["failover", "not_ready", "draining", "stopping"]],
];

/** @param {Content} title @param {Content} description @param {Content} [actions] */
export function createHeading(title, description, actions) {
  const text = createElement(
    "div",
    {},
    createElement("h1", { tabindex: -1 }, title),
    createElement("p", {}, description),
  );
  return createElement("header", { class: "heading" }, text, createToolbar(actions));
}

/** @param {string} title @param {Content} description @param {...Content} content */
export function createCard(title, description, ...content) {
  const header = createElement(
    "header",
    {},
    createElement("h2", {}, title),
    description && createElement("p", {}, description),
  );
  return createElement("section", { class: "card", "aria-label": title }, header, content);
}

/** @param {...Content} content */
export function createColumns(...content) {
  return createElement("div", { class: "columns" }, content);
}

/** @param {...Content} content */
export function createToolbar(...content) {
  return createElement("div", { class: "toolbar" }, content);
}

/** @param {Severity} severity @param {...Content} content */
export function createNotice(severity, ...content) {
  return createElement(
    "div",
    { class: `notice ${severity}`, role: severity === "danger" ? "alert" : "status" },
    content,
  );
}

/** @param {unknown} error */
export function renderError(error) {
  return createNotice("danger", renderText(error instanceof Error ? error.message : String(error)));
}

/** @param {Content} content */
export function createEmptyState(content) {
  return createElement("p", { class: "empty" }, content);
}

export function createLoadingState(text = "Loading…") {
  return createElement("p", { class: "empty loading", role: "status" }, text);
}

/** @param {string} status */
export function createBadge(status) {
  const severity = STATUSES_BY_SEVERITY.find(([, statuses]) => statuses.includes(status))?.[0] ?? "neutral";
  return createElement("span", { class: `badge ${severity}` }, status.replaceAll("_", " "));
}

/** @param {"metrics" | "properties"} style @param {Record<string, Content>} entries values by label; false omits one */
export function createDescriptionList(style, entries) {
  const items = Object.entries(entries)
    .filter(([, value]) => value !== false)
    .map(([label, value]) => createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value)));
  return createElement("dl", { class: style }, items);
}

/** Returns a warning if the server says that a list may lack rows. @param {string} consequence @param {Partial<Api.Gaps> | null} gaps */
export function renderGaps(consequence, gaps) {
  return gaps?.incomplete && createNotice("warning", `${consequence}: ${gaps.incomplete_reasons?.join("; ")}.`);
}
