import { createBadge, createCard, createHeading } from "../ui/layout.js";
import { createFilteredList } from "../ui/list.js";
import { createTextColumn, TIME_COLUMN } from "../ui/table.js";
import { renderText } from "../ui/text.js";

/** @type {Field[]} */
const FILTERS = [
  { name: "actor", label: "Actor" },
  { name: "action", label: "Action", placeholder: "e.g. repair.apply" },
  { name: "target", label: "Target", placeholder: "e.g. repair 1" },
];

/** @type {Column<Api.AuditEntry>[]} */
const COLUMNS = [
  TIME_COLUMN,
  createTextColumn("Actor", "actor"),
  createTextColumn("Action", "action"),
  createTextColumn("Target", "target"),
  createTextColumn("Details", "details"),
  { title: "Outcome", render: ({ outcome }) => (outcome === "accepted" ? createBadge(outcome) : renderText(outcome)) },
];

/** @param {PageContext} context */
export function renderAuditPage(context) {
  const list = createFilteredList(context, FILTERS, { path: "/audit", columns: COLUMNS, emptyText: "No action yet." });
  return [
    createHeading("Audit", "Every admin action, from the replicated audit log."),
    createCard("Actions", "Newest first.", list),
  ];
}
