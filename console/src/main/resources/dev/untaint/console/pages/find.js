import { navigateTo } from "../lib/location.js";
import { addToDraft, draft, removeFromDraft, splitList } from "../lib/selector.js";
import { parseTime } from "../lib/time.js";
import { createButton, createField, createForm, TIME_RANGE_FIELDS } from "../ui/forms.js";
import { createCard, createEmptyState, createHeading, createToolbar } from "../ui/layout.js";
import { createPagedList, createQueryView } from "../ui/list.js";
import { REQUEST_COLUMNS } from "../ui/table.js";
import { createLink } from "../ui/text.js";

/** @type {Field[]} */
const SEARCH_FIELDS = [
  { name: "principal", label: "Principal" },
  ...TIME_RANGE_FIELDS,
  { name: "service", label: "Service" },
  { name: "handler", label: "Handler" },
  { name: "trace_id", label: "Trace id" },
];

/** Toggles a request in a list of the Select page's draft. @param {string} label @param {string} listName @param {string} requestId */
export function createDraftToggle(label, listName, requestId) {
  const isListed = () => splitList(draft[listName])?.includes(requestId) ?? false;
  const toggleRequest = () => {
    if (isListed()) removeFromDraft(listName, requestId);
    else addToDraft(listName, [requestId]);
    button.ariaPressed = String(isListed());
  };
  const button = createButton(label, toggleRequest, { subject: requestId });
  button.ariaPressed = String(isListed());
  return button;
}

/** @type {Column<Api.Request>[]} */
const COLUMNS = [
  ...REQUEST_COLUMNS,
  {
    title: "Legitimate?",
    render: (request) => createDraftToggle("Exclude", "excluded_request_ids", request.request_id),
  },
];

/** @param {Record<string, string>} values @param {AbortSignal} signal @param {boolean} isOperator */
function renderResults(values, signal, isOperator) {
  if (!Object.values(values).some(Boolean)) {
    return createEmptyState('Enter what you know: a principal, a trace id, or a time such as "15m ago".');
  }
  const { trace_id: traceId, ...terms } = values;
  const range = { from: parseTime(values.from), to: parseTime(values.to) };
  const selectResults = () => {
    Object.assign(draft, terms, { from: range.from ?? "", to: range.to ?? "", trace_ids: traceId, request_ids: "" });
    navigateTo("/select");
  };
  const actions = createToolbar(
    Boolean(values.principal || traceId) && createButton("Select these requests", selectResults),
    isOperator &&
      values.principal !== "" &&
      createLink("Contain this principal", "/contain", { principal: values.principal, from: range.from }, "button"),
  );
  return [
    actions,
    createPagedList(signal, { path: "/requests", columns: COLUMNS, emptyText: "" }, { ...values, ...range }),
  ];
}

/** @param {PageContext} context */
export function renderFindPage(context) {
  const lookupForm = createForm({
    content: createField({ name: "id", label: "Request id", isRequired: true }),
    submitLabel: "Open",
    style: "secondary",
    onSubmit: ({ id }) => navigateTo(`/requests/${encodeURIComponent(id.trim())}`),
  });
  const search = createQueryView(context, SEARCH_FIELDS, "Search", (values, signal) =>
    renderResults(values, signal, context.isOperator),
  );
  return [
    createHeading("Find", "Search the recorded commands, and open one to see what it read and wrote.", lookupForm),
    createCard("Commands", "Oldest first. Service and handler are those of the root call.", search),
  ];
}
