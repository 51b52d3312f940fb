// The live progress of a repair that is being traced or applied.

import { getJson } from "../../lib/api.js";
import { formatDuration } from "../../lib/time.js";
import { createAsyncView } from "../../ui/async-view.js";
import { createElement } from "../../ui/dom.js";
import { createCard, createDescriptionList, createNotice } from "../../ui/layout.js";
import { createLink, formatCount, renderTime } from "../../ui/text.js";
import { createReopenedView, findWorklistSummary } from "./reopened.js";

const STEPS = [
  { state: "tracing", label: "Trace", description: "Finding the requests that depended on the marked ones." },
  { state: "staging", label: "Stage", description: "Preparing the corrected values. Nothing is visible yet." },
  { state: "fencing", label: "Commit", description: "Briefly holding calls on affected keys, to commit." },
  {
    state: "applying",
    label: "Write",
    description: "Committed: every new request sees the repair. Writing the values out.",
  },
  { state: "done", label: "Done", description: "" },
];

/** @param {Api.Repair} repair */
function findStepIndex({ state, epoch, expires_at: expiresAt }) {
  const blockedState = epoch !== null ? "applying" : expiresAt !== undefined ? "tracing" : state;
  const stepState = state === "blocked" ? blockedState : state;
  return STEPS.findIndex((step) => step.state === stepState);
}

/** @param {Api.Repair} repair */
function renderSteps(repair) {
  const currentIndex = findStepIndex(repair);
  const items = STEPS.map(({ label }, index) =>
    createElement(
      "li",
      {
        class: (index < currentIndex || repair.state === "done") && "complete",
        "aria-current": index === currentIndex && "step",
      },
      label,
    ),
  );
  return createElement("ol", { class: "steps" }, items);
}

/** @param {Api.Repair} repair */
function renderEstimate(repair) {
  const { progress, awaited_chain: chain } = repair;
  const fraction = progress?.fraction;
  const remainingSeconds = progress?.remaining_seconds;
  return [
    createElement("p", {}, STEPS[findStepIndex(repair)]?.description),
    createElement("progress", { value: fraction, "aria-label": "Progress of this step" }),
    createElement(
      "p",
      { class: "muted" },
      fraction != null && `${Math.floor(fraction * 100)}% of this step. `,
      remainingSeconds == null ? "No estimate yet. " : `About ${formatDuration(remainingSeconds)} left. `,
      chain && `Waiting for the chain on field ${chain.field} of key ${chain.key} of service ${chain.service}. `,
      repair.expires_at === undefined
        ? "Closing this page does not stop the repair."
        : "No data changes until an operator applies the plan.",
    ),
  ];
}

/** @param {Api.Repair} repair */
function renderProgress(repair) {
  const isDone = repair.state === "done";
  return [
    renderSteps(repair),
    isDone ? createNotice("success", "The repair is done.") : renderEstimate(repair),
    createDescriptionList("properties", {
      [repair.replay ? "Removed requests" : "Tainted requests"]: formatCount(repair.tainted_requests),
      "Restored requests": repair.target_repair_id != null && formatCount(repair.replay?.restored_requests),
      "Rerun requests": repair.replay != null && formatCount(repair.replay.rerun_requests),
      Maximum: repair.max_tainted_requests != null && formatCount(repair.max_tainted_requests),
      "Maximum of reruns": repair.max_rerun_requests != null && formatCount(repair.max_rerun_requests),
      "Changed fields": formatCount(repair.changed_fields),
      "Longest delay of a call": isDone && `${formatCount(repair.longest_hold_millis)} ms`,
      "Done at": isDone && renderTime(repair.done_at),
    }),
  ];
}

/** Links to the worklist and to the containments, if either needs an operator. @param {RepairContext} context */
function createNextStepsView(context) {
  const { path, signal } = context;
  /** @param {[Api.WorklistSummary | null, Api.Containments]} state */
  function renderNextSteps([worklist, { containments }]) {
    const [first, second] = [
      worklist !== null &&
        (worklist.open > 0 || worklist.incomplete) &&
        createLink("sign off the worklist", `${path}/worklist`),
      containments.length > 0 && createLink("lift the containment", "/contain"),
    ].filter(Boolean);
    return first && createElement("p", {}, "Next, ", first, second && [" and ", second], ".");
  }
  const loadState = () => Promise.all([findWorklistSummary(path, signal), getJson("/containments", {}, signal)]);
  return [createAsyncView(signal, loadState, renderNextSteps), createReopenedView(context)];
}

/** @param {RepairContext} context */
export function createProgressView(context) {
  const { signal, path, repair } = context;
  const view = createAsyncView(
    signal,
    () => getJson(path, {}, signal),
    renderProgress,
    ({ state }) => state !== "done",
  );
  return createCard("Progress", null, view, repair.state === "done" && createNextStepsView(context));
}
