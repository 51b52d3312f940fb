// Renders the reads, writes, sends and effects of a step.

import { createElement } from "./dom.js";
import { createBadge } from "./layout.js";
import {
  createLink,
  renderHandler,
  renderId,
  renderKeyLink,
  renderMuted,
  renderRequestLink,
  renderText,
  renderValue,
} from "./text.js";

/** @param {string} kind @param {Content} description */
function createLine(kind, description) {
  return createElement("div", { class: "operation" }, createBadge(kind), createElement("div", {}, description));
}

/** @param {string | undefined} field */
function renderField(field) {
  return createElement("b", {}, renderText(field), " ");
}

/** @param {number | undefined} count of the operations or changes for which the row had no room */
export function renderOmittedCount(count) {
  return count ? [createElement("div", {}, renderMuted(`${count} more, which the server does not show`))] : [];
}

/** @param {Api.FieldChange} change */
export function renderRestoredField({ field, before, after }) {
  return createLine("write", [renderField(field), renderValue(before), renderMuted(" → "), renderValue(after)]);
}

/** Renders the original operations of a step, and then those that a replay has put in their place. @param {Api.Step} step */
export function renderStepOperations({ ops, omitted_ops: omittedCount, replay }) {
  const replayed = replay
    ? [
        ...replay.ops.map(renderOperation),
        ...replay.new_calls.map((call) => createLine("call", [renderHandler(call), " ", renderKeyLink(call)])),
      ]
    : [];
  return [
    ops.map(renderOperation),
    renderOmittedCount(omittedCount),
    replay &&
      ops.length + replayed.length > 0 &&
      createElement(
        "div",
        { class: "muted" },
        "Since ",
        createLink(`repair ${replay.repair_id}`, `/repairs/${replay.repair_id}`),
        replayed.length > 0 ? " instead:" : " instead: nothing",
      ),
    replayed,
  ];
}

/** @param {Api.Operation} operation */
export function renderOperation(operation) {
  const field = renderField(operation.field);
  const before = operation.before !== undefined && renderValue(operation.before);
  switch (operation.op) {
    case "get":
      return createLine("read", field);
    case "get_all":
      return createLine("read", "all fields");
    case "at_least":
      return createLine("read", [field, "≥ ", renderValue(operation.value), renderMuted(` was ${operation.result}`)]);
    case "set":
    case "delete":
      return createLine("write", [field, before, renderMuted(" → "), renderValue(operation.value)]);
    case "add":
      return createLine("write", [field, before, renderMuted(" add "), renderValue(operation.delta)]);
    case "apply":
      return createLine("write", [
        field,
        before,
        renderMuted(` ${operation.operation} `),
        renderValue(operation.argument),
        operation.result !== undefined && [renderMuted(" → "), renderValue(operation.result)],
      ]);
    case "send":
      return createLine("send", [
        renderRequestLink(operation.request_id),
        " ",
        renderHandler(operation),
        " ",
        renderKeyLink(operation),
      ]);
    case "emit":
      return createLine("effect", [
        renderId(operation.effect_id),
        " ",
        renderField(operation.type),
        renderValue(operation.payload),
      ]);
  }
}
