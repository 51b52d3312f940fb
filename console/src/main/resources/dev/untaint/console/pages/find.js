import { navigateTo } from "../lib/location.js";
import { addToDraft, draft, removeFromDraft, updateDraft } from "../lib/selector.js";
import { createButton, createField, createForm, TIME_RANGE_FIELDS } from "../ui/forms.js";
import { createCard, createEmptyState, createHeading, createToolbar } from "../ui/layout.js";
import { createPagedList, createQueryView, createTimeRangeView } from "../ui/list.js";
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

/** The lists of the Select page's draft that name requests. A toggle puts a request in at most one of them. */
const TOGGLE_LABELS = { request_ids: "Add to selection", excluded_request_ids: "Exclude" };

/** @param {string} requestId */
export function createDraftToggles(requestId) {
  /** @param {string} listName */
  const isListed = (listName) => draft[listName]?.includes(requestId) ?? false;
  const listNames = Object.keys(TOGGLE_LABELS);
  /** @param {string} listName */
  function toggleRequest(listName) {
    const wasListed = isListed(listName);
    for (const name of listNames) removeFromDraft(name, requestId);
    if (!wasListed) addToDraft(listName, [requestId]);
    showStates();
  }
  const buttons = Object.entries(TOGGLE_LABELS).map(([name, label]) =>
    createButton(label, () => toggleRequest(name), { subject: requestId }),
  );
  const showStates = () =>
    buttons.forEach((button, index) => (button.ariaPressed = String(isListed(listNames[index]))));
  showStates();
  return buttons;
}

/** @type {Column<Api.Request>[]} */
const COLUMNS = [
  ...REQUEST_COLUMNS,
  {
    title: "Selection",
    render: (request) => createToolbar(createDraftToggles(request.request_id)),
  },
];

/** @param {Record<string, string>} values @param {Api.TimeRange} range @param {AbortSignal} signal @param {boolean} isOperator */
function renderResults(values, range, signal, isOperator) {
  const selectResults = () => {
    updateDraft({ ...values, from: range.from ?? "", to: range.to ?? "" });
    navigateTo("/select");
  };
  const actions = createToolbar(
    Boolean(values.principal || values.trace_id) && createButton("Select these requests", selectResults),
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
    Object.values(values).some(Boolean)
      ? createTimeRangeView(signal, values, (range) => renderResults(values, range, signal, context.isOperator))
      : createEmptyState('Enter what you know: a principal, a trace id, or a time such as "15m ago".'),
  );
  return [
    createHeading("Find", "Search the recorded commands, and open one to see what it read and wrote.", lookupForm),
    createCard("Commands", "Oldest first. Service and handler are those of the root call.", search),
  ];
}
