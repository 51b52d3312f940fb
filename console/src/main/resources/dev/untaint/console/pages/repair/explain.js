import { getJson } from "../../lib/api.js";
import { createAsyncView } from "../../ui/async-view.js";
import { createElement } from "../../ui/dom.js";
import { createBadge, createCard, createEmptyState } from "../../ui/layout.js";
import { createQueryView } from "../../ui/list.js";
import { renderOperation } from "../../ui/operations.js";
import {
  createLink,
  renderHandler,
  renderKeyLink,
  renderMuted,
  renderPrincipalLink,
  renderRequestLink,
  renderText,
  renderTime,
  renderValue,
} from "../../ui/text.js";
import { describeStop } from "./honest.js";

/** @type {Field[]} */
const FIELDS = [
  { name: "request_id", label: "Request id" },
  { name: "service", label: "or Service" },
  { name: "key", label: "Key" },
  { name: "field", label: "Field" },
];

/** @param {Api.ChainLink} link */
function renderCause({ reason, via, cause_request_id: causeId }) {
  if (reason === "marked") return renderMuted("Selected as malicious.");
  if (reason === "sent") return renderMuted("Sent by the request below.");
  if (reason === "caused") return renderMuted("Caused by an effect of the request below.");
  if (reason === "retained") return renderMuted("Stays removed: the selector of another repair marks it.");
  if (reason === "restored") return renderMuted("An earlier repair had removed it.");
  if (via === null) return renderMuted(causeId ? "Depended on the request below." : "Read a value that has changed.");
  if (via.corrected !== undefined) {
    return renderMuted([
      "Reads ",
      renderValue(via.corrected),
      via.recorded !== via.corrected && [" instead of ", renderValue(via.recorded)],
      " from ",
      renderText(via.field),
      ` on ${via.service} key `,
      renderKeyLink(via),
      causeId ? ", because of the request below." : ".",
    ]);
  }
  return [
    via.read && renderOperation(via.read),
    renderMuted([`Read from ${via.service} key `, renderKeyLink(via), ", after the write below."]),
  ];
}

/** @param {Api.ChainLink} link @param {number} index @param {Api.ChainLink[]} chain */
function renderLink(link, index, chain) {
  const write = chain[index - 1]?.via?.write;
  const { request } = link;
  const kind = link.reason === "marked" ? "marked" : "tainted";
  const title = createElement(
    "div",
    { class: "toolbar" },
    createBadge(kind === "marked" ? kind : (link.result ?? kind)),
    createElement("b", {}, renderHandler(request)),
    renderRequestLink(request.request_id),
    createElement("span", {}, renderMuted("by "), renderPrincipalLink(request.principal)),
    renderMuted(renderTime(request.time)),
  );
  return createElement(
    "li",
    { class: kind },
    title,
    write && renderOperation(write),
    link.stop && createElement("p", {}, `Stopped in pass ${link.stop.pass}. ${describeStop(link.stop)}.`),
    renderCause(link),
  );
}

/** @param {Api.Explanation} explanation @param {string} path */
function renderChain({ chain, next_request_id: nextRequestId }, path) {
  return [
    createElement("ol", { class: "chain" }, chain.map(renderLink)),
    nextRequestId !== null && createLink("Continue the chain", path, { request_id: nextRequestId }),
  ];
}

/** @param {RepairContext} context */
export function renderExplainTab(context) {
  const path = `${context.path}/explain`;
  const view = createQueryView(context, FIELDS, "Explain", ({ request_id: requestId, ...field }, signal) => {
    if (!requestId && !Object.values(field).every(Boolean)) {
      return createEmptyState(
        "Enter a request id, or a service, key and field. The Requests and Changes tabs link here.",
      );
    }
    if (requestId && Object.values(field).some(Boolean)) throw new Error("Enter a request id or a field, not both.");
    const query = requestId ? { request_id: requestId.trim() } : field;
    return createAsyncView(
      signal,
      () => getJson(path, query, signal),
      (explanation) => renderChain(explanation, path),
    );
  });
  return createCard(
    context.repair.replay ? "Why does it change?" : "Why is it undone?",
    "The chain of reads and writes back to a marked request, newest first.",
    view,
  );
}
