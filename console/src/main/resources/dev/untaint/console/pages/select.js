import { postJson } from "../lib/api.js";
import { parseIdsFile, parseTimeRange } from "../lib/input.js";
import { addToDraft, clearDraft, createSelector, draft, updateDraft } from "../lib/selector.js";
import { createElement, replaceContent } from "../ui/dom.js";
import { createButton, createFields, createForm, getFormValues, TIME_RANGE_FIELDS } from "../ui/forms.js";
import {
  createCard,
  createColumns,
  createDescriptionList,
  createHeading,
  createNotice,
  renderError,
} from "../ui/layout.js";
import { formatCount, formatQuantity, renderText } from "../ui/text.js";
import { createPlanForm } from "./repair/plan.js";

const MAX_LISTED_UNKNOWN_IDS = 100;

/** @type {Field[]} */
const TERM_FIELDS = [
  { name: "principal", label: "Principal" },
  { name: "service", label: "Service" },
  { name: "handler", label: "Handler" },
  ...TIME_RANGE_FIELDS,
  { name: "trace_id", apiName: "selector.trace_ids", label: "Trace id" },
];

/** @type {Field[]} */
const ID_FIELDS = [
  {
    name: "request_ids",
    apiName: "selector.include.request_ids",
    label: "Request ids",
    type: "textarea",
    placeholder: "one per line",
  },
  {
    name: "trace_ids",
    apiName: "selector.include.trace_ids",
    label: "Trace ids",
    type: "textarea",
    placeholder: "one per line",
  },
];

/** @type {Field[]} */
const EXCLUSION_FIELDS = [
  {
    name: "excluded_handlers",
    apiName: "selector.exclude.handlers",
    label: "Excluded handlers",
    type: "textarea",
    placeholder: "handler or service/handler, one per line",
  },
  {
    name: "excluded_request_ids",
    apiName: "selector.exclude.request_ids",
    label: "Excluded request ids",
    type: "textarea",
    placeholder: "one per line",
  },
  {
    name: "excluded_trace_ids",
    apiName: "selector.exclude.trace_ids",
    label: "Excluded trace ids",
    type: "textarea",
    placeholder: "one per line",
  },
];

/** A file input that appends the file's ids to a list field of its form. @param {string} label @param {string} namePrefix */
function createIdsFileInput(label, namePrefix) {
  const input = createElement("input", { type: "file", "aria-label": label });
  const status = createElement("small", {}, "A plain list, or CSV or JSON with request_id or trace_id.");
  input.addEventListener("change", async () => {
    const file = input.files?.[0];
    if (!file) return;
    try {
      const lists = Object.entries(await parseIdsFile(file)).filter(([, ids]) => ids.length > 0);
      for (const [name, ids] of lists) {
        addToDraft(namePrefix + name, ids);
        const list = /** @type {HTMLTextAreaElement} */ (input.form?.elements.namedItem(namePrefix + name));
        list.value = draft[namePrefix + name];
        list.dispatchEvent(new Event("input", { bubbles: true }));
      }
      const counts = lists.map(([name, ids]) => formatQuantity(ids.length, name.replace("_ids", " id")));
      replaceContent(status, createNotice("success", `Added ${counts.join(" and ")}.`));
    } catch (error) {
      replaceContent(status, renderError(error));
    }
    input.value = "";
  });
  return createElement("label", { class: "field" }, createElement("span", {}, label), input, status);
}

/** @param {Api.Selector} selector @param {Api.Selection} selection @param {boolean} isOperator */
function renderSelection(selector, selection, isOperator) {
  const unknownIds = [...selection.unknown_request_ids, ...selection.unknown_trace_ids];
  const listedIds =
    unknownIds.slice(0, MAX_LISTED_UNKNOWN_IDS).join(", ") + (unknownIds.length > MAX_LISTED_UNKNOWN_IDS ? ", …" : "");
  const addedIdCount = Object.values(selector.include ?? {}).flat().length;
  const isEmpty = selection.matched_requests + selection.undone_requests === 0;
  return createCard(
    "Matches",
    "A plan traces everything that depended on these requests. It changes no data.",
    createDescriptionList("metrics", {
      "Requests to mark": formatCount(selection.matched_requests),
      Excluded: formatCount(selection.excluded_requests),
      "Already undone": selection.undone_requests > 0 && formatCount(selection.undone_requests),
    }),
    addedIdCount > 0 &&
      Boolean(selector.principal || selector.trace_ids) &&
      createNotice(
        "warning",
        `The selection also has ${formatQuantity(addedIdCount, "added id")}, whatever their principal. They are in Request ids and Trace ids above.`,
      ),
    selection.warnings.map((warning) => createNotice("warning", "Warning: ", renderText(warning))),
    unknownIds.length > 0 &&
      createNotice("warning", `${formatQuantity(unknownIds.length, "unknown id")}: `, renderText(listedIds)),
    selection.matched_requests === 0 &&
      selection.undone_requests > 0 &&
      createNotice(
        "warning",
        "No command is left to mark. A repair would only keep the undone ones removed in a resubmit or a revert.",
      ),
    isEmpty &&
      selection.starts_at_retention &&
      createNotice("warning", "No command within the retention is left to mark. Check the spelling before you plan."),
    isEmpty && !selection.starts_at_retention
      ? createNotice("warning", "No command is left to mark. Check the spelling and the time range.")
      : isOperator
        ? createPlanForm(selector, selection.matched_requests)
        : createNotice("info", "Planning a repair needs an operator token."),
  );
}

/** @param {PageContext} context */
export function renderSelectPage({ isOperator, signal }) {
  const result = createElement("div", { class: "stack" });
  /** @param {Field[]} fields */
  const createRow = (fields) => createElement("div", { class: "inline" }, createFields(fields, draft));
  const content = createColumns(
    createCard(
      "Mark as malicious",
      "A command is marked if it satisfies every field that is filled in.",
      createRow(TERM_FIELDS),
      createElement(
        "p",
        { class: "muted" },
        "These ids are marked too. Without a principal or trace id above, the other fields narrow them.",
      ),
      createRow(ID_FIELDS),
      createIdsFileInput("File of ids", ""),
    ),
    createCard(
      "Exclude legitimate work",
      "An excluded request is still replayed or undone if it read a tainted value.",
      createRow(EXCLUSION_FIELDS.slice(0, 1)),
      createRow(EXCLUSION_FIELDS.slice(1)),
      createIdsFileInput("File of excluded ids", "excluded_"),
    ),
  );
  let editCount = 0;
  /** @param {Record<string, string>} values */
  async function countMatches(values) {
    const submittedEditCount = editCount;
    const selector = createSelector(values, await parseTimeRange(values, signal));
    const selection = await postJson("/selections", { selector });
    if (editCount !== submittedEditCount) return;
    replaceContent(result, renderSelection(selector, selection, isOperator));
    result.scrollIntoView({ block: "nearest" });
  }
  const clearForm = () => {
    form.reset();
    form.dispatchEvent(new Event("input"));
    clearDraft();
  };
  const form = createForm({
    content,
    submitLabel: "Count matches",
    layout: "stack",
    onSubmit: countMatches,
    actions: createButton("Clear", clearForm),
  });
  // An edit removes the result, so that only a selector that was counted can be planned.
  form.addEventListener("input", () => {
    editCount++;
    updateDraft(getFormValues(form));
    replaceContent(result, null);
  });
  return [createHeading("Select", "Choose the requests to undo. Untaint finds what depended on them."), form, result];
}
