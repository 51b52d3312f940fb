import { TIME_RANGE_FIELDS } from "../ui/forms.js";
import { createCard, createEmptyState, createHeading } from "../ui/layout.js";
import { createPagedList, createQueryView, createTimeRangeView } from "../ui/list.js";
import { renderOmittedCount, renderOperation, renderRestoredField } from "../ui/operations.js";
import { HANDLER_COLUMN, PRINCIPAL_COLUMN, REQUEST_COLUMN, TIME_COLUMN } from "../ui/table.js";

/** @type {Field[]} */
const FIELDS = [
  { name: "service", label: "Service", isRequired: true },
  { name: "key", label: "Key", isRequired: true },
  { name: "field", label: "Field", placeholder: "all fields" },
  { name: "writes", label: "Operations", options: { "": "reads and writes", true: "only writes" } },
  ...TIME_RANGE_FIELDS,
];

/** @type {Column<Api.Step | Api.Compensation>[]} */
const COLUMNS = [
  ...[REQUEST_COLUMN, TIME_COLUMN, PRINCIPAL_COLUMN, HANDLER_COLUMN].map((column) => ({
    title: column.title,
    /** @param {Api.Step | Api.Compensation} entry */
    render(entry) {
      if (entry.type === "step") return column.render(entry);
      return column === REQUEST_COLUMN && `Repair, epoch ${entry.epoch}`;
    },
  })),
  {
    title: "Operations",
    render: (entry) =>
      entry.type === "step"
        ? [...entry.ops.map(renderOperation), ...renderOmittedCount(entry.omitted_ops)]
        : [...entry.changes.map(renderRestoredField), ...renderOmittedCount(entry.omitted_changes)],
  },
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
    createCard("Steps and repairs", "Newest first.", view),
  ];
}
