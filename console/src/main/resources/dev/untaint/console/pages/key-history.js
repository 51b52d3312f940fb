import { TIME_RANGE_FIELDS } from "../ui/forms.js";
import { createCard, createEmptyState, createHeading } from "../ui/layout.js";
import { createPagedList, createQueryView, createTimeRangeView } from "../ui/list.js";
import { renderOmittedCount, renderRestoredField, renderStepOperations } from "../ui/operations.js";
import { HANDLER_COLUMN, PRINCIPAL_COLUMN, REQUEST_COLUMN } from "../ui/table.js";
import { createLink, renderTime } from "../ui/text.js";

/** @type {Field[]} */
const FIELDS = [
  { name: "service", label: "Service", isRequired: true },
  { name: "key", label: "Key", isRequired: true },
  { name: "field", label: "Field", placeholder: "all fields" },
  { name: "writes", label: "Operations", options: { "": "reads and writes", true: "only writes" } },
  ...TIME_RANGE_FIELDS,
];

/** The time that selectors and containments compare. A nested or delayed step runs later. @type {Column<Api.Step>} */
const REQUEST_TIME_COLUMN = { title: "Request time", render: (step) => renderTime(step.request_time) };

/** @param {Api.Compensation} compensation */
function renderRepair({ repair_id: repairId }) {
  return repairId === null
    ? "An expired repair"
    : createLink(`Repair ${repairId}`, `/repairs/${repairId}`, {}, "label");
}

/** @type {Column<Api.Step | Api.Compensation>[]} */
const COLUMNS = [
  ...[REQUEST_COLUMN, REQUEST_TIME_COLUMN, PRINCIPAL_COLUMN, HANDLER_COLUMN].map((column) => ({
    title: column.title,
    /** @param {Api.Step | Api.Compensation} entry */
    render(entry) {
      if (entry.type === "step") return column.render(entry);
      return column === REQUEST_COLUMN && renderRepair(entry);
    },
  })),
  {
    title: "Operations",
    render: (entry) =>
      entry.type === "step"
        ? renderStepOperations(entry)
        : [entry.changes.map(renderRestoredField), renderOmittedCount(entry.omitted_changes)],
  },
  { title: "Ran at", render: (entry) => renderTime(entry.time) },
];

/** @param {PageContext} context */
export function renderKeyHistoryPage(context) {
  const view = createQueryView(context, FIELDS, "Show history", (values, signal) =>
    values.service && values.key
      ? createTimeRangeView(signal, values, (range) =>
          createPagedList(signal, { path: "/key-history", columns: COLUMNS, emptyText: "" }, { ...values, ...range }),
        )
      : createEmptyState("Enter a service and a key."),
  );
  return [
    createHeading("Key history", "Start from a wrong value, and find the request that wrote it."),
    createCard(
      "Steps and repairs",
      "Newest first. This page filters by the time at which a step ran. Find, Select and Contain take the request time.",
      view,
    ),
  ];
}
