import { getJson } from "../lib/api.js";
import { createAsyncView } from "../ui/async-view.js";
import { createElement } from "../ui/dom.js";
import { createCard, createDescriptionList, createEmptyState, createHeading, createNotice } from "../ui/layout.js";
import { renderStepOperations } from "../ui/operations.js";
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
} from "../ui/text.js";
import { createDraftToggles } from "./find.js";

const MAX_INDENT_DEPTH = 16;

/** @param {Api.Step[]} steps in call-path order */
function renderCallTree(steps) {
  /** @type {Map<string, Api.Step[]>} */
  const stepsByCall = new Map();
  for (const step of steps) stepsByCall.set(step.call_path, [...(stepsByCall.get(step.call_path) ?? []), step]);
  const calls = [...stepsByCall].map(([callPath, callSteps]) => {
    const title = createElement(
      "div",
      {},
      createElement("b", {}, renderHandler(callSteps[0])),
      " ",
      renderKeyLink(callSteps[0]),
      renderMuted(callPath ? ` · call ${callPath}` : " · root call"),
    );
    const item = createElement("li", {}, title, callSteps.map(renderStepOperations));
    item.style.setProperty("--depth", String(callPath ? Math.min(callPath.split(".").length, MAX_INDENT_DEPTH) : 0));
    return item;
  });
  return calls.length === 0
    ? createEmptyState("No step is recorded.")
    : createElement("ol", { class: "call-tree" }, calls);
}

/** @param {Api.RequestDetails} request */
function renderRequest(request) {
  const properties = createDescriptionList("properties", {
    Handler: renderHandler(request),
    Key: renderKeyLink(request),
    Principal: renderPrincipalLink(request.principal),
    Time: renderTime(request.time),
    Outcome: renderText(request.outcome),
    "Sent by": request.parent_request_id !== null && renderRequestLink(request.parent_request_id),
    "Trace id":
      request.trace_id !== null && createLink(request.trace_id, "/find", { trace_id: request.trace_id }, "id"),
    Input: renderValue(request.input),
  });
  return [
    request.undone_by_repair &&
      createNotice(
        "warning",
        "This request was undone by ",
        createLink(`repair ${request.undone_by_repair}`, `/repairs/${request.undone_by_repair}/explain`, {
          request_id: request.request_id,
        }),
        ". Its writes below no longer apply.",
      ),
    createCard("Details", null, properties),
    createCard(
      "Call tree",
      "Each call with its reads and writes, in program order.",
      request.truncated && createNotice("warning", `Only the first ${request.steps.length} steps are shown.`),
      renderCallTree(request.steps),
    ),
  ];
}

/** @param {PageContext} context */
export function renderRequestPage({ segments: [id = ""], signal }) {
  // Without an id, the path is that of the export of all requests.
  if (id === "")
    return [createHeading("Request", "The request id is blank.", createLink("Find requests", "/find", {}, "button"))];
  const actions = [createDraftToggles(id), createLink("Review selection", "/select", {}, "button")];
  return [
    createHeading(["Request ", renderText(id)], null, actions),
    createAsyncView(signal, () => getJson(`/requests/${id}`, {}, signal), renderRequest),
  ];
}
