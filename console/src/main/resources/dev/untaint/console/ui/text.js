// Renders text, values and links whose content an attacker may have chosen.

import { formatJson } from "../lib/json.js";
import { appendQuery } from "../lib/location.js";
import { formatTime } from "../lib/time.js";
import { createElement } from "./dom.js";

/** Control, format (bidirectional, zero-width) and separator characters, which could disguise one name as another. */
const INVISIBLE_CHARACTER = /([\p{Cc}\p{Cf}\p{Cs}\p{Zl}\p{Zp}\p{Default_Ignorable_Code_Point}])/u;
const PREVIEW_LENGTH = 160;
const MAX_TEXT_LENGTH = 4096;
/** In a table, a longer text can wrap at any character, so that it does not widen its column. */
const MAX_UNWRAPPED_LENGTH = 16;

/** @param {string} character */
export function escapeCharacter(character) {
  return `\\u${character.codePointAt(0)?.toString(16).padStart(4, "0")}`;
}

/** @param {string | null | undefined} text */
export function renderText(text) {
  if (text == null) return renderMuted("–");
  const parts = text
    .slice(0, MAX_TEXT_LENGTH)
    .split(INVISIBLE_CHARACTER)
    .map((part, index) => {
      if (index % 2 === 0) return part;
      return createElement("span", { class: "escape" }, escapeCharacter(part));
    });
  const omittedLength = text.length - MAX_TEXT_LENGTH;
  return createElement(
    "bdi",
    { class: text.length > MAX_UNWRAPPED_LENGTH && "long" },
    parts,
    omittedLength > 0 && renderMuted(` … ${formatCount(omittedLength)} more characters`),
  );
}

/** Renders a field's value, an input or a payload as JSON, which tells "5" from 5. @param {unknown} value */
export function renderValue(value) {
  if (value == null) return createElement("i", { class: "muted" }, "absent");
  const text = formatJson(value);
  const code = createElement("code", { class: /^-?\d+$/.test(text) && "integer" }, renderText(text));
  if (text.length <= PREVIEW_LENGTH) return code;
  const preview = createElement("code", {}, renderText(text.slice(0, PREVIEW_LENGTH / 2)), "…");
  return createElement("details", {}, createElement("summary", {}, preview), code);
}

/** @param {Content} content */
export function renderMuted(content) {
  return createElement("span", { class: "muted" }, content);
}

/** @param {string | null | undefined} time */
export function renderTime(time) {
  return time ? createElement("time", { datetime: time }, formatTime(time)) : renderText(null);
}

/** @param {number | null | undefined} count */
export function formatCount(count) {
  return count == null ? "–" : Math.round(count).toLocaleString("en-US");
}

/** @param {number} count @param {string} noun a noun whose plural ends in s */
export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** Links to a page of the console. The target is a fragment, whatever the path holds. @param {Content} content @param {string} path @param {Query} [query] @param {string} [className] */
export function createLink(content, path, query, className) {
  return createElement("a", { href: `#${appendQuery(path, query)}`, class: className }, content);
}

/** @param {string | null | undefined} id */
export function renderId(id) {
  return createElement("code", { class: "id" }, id);
}

/** @param {string | null | undefined} requestId */
export function renderRequestLink(requestId) {
  return requestId ? createLink(requestId, `/requests/${encodeURIComponent(requestId)}`, {}, "id") : renderText(null);
}

/** @param {{service?: string | null, key?: string | null}} row */
export function renderKeyLink({ service, key }) {
  return key == null ? renderText(null) : createLink(renderText(key), "/key-history", { service, key });
}

/** @param {string | null} principal */
export function renderPrincipalLink(principal) {
  return principal ? createLink(renderText(principal), "/find", { principal }) : renderText(null);
}

/** @param {{service?: string | null, handler?: string | null}} row */
export function renderHandler({ service, handler }) {
  return service ? [renderMuted(`${service}/`), renderText(handler)] : renderMuted("not recorded");
}
