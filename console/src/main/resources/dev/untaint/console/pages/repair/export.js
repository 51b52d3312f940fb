import { formatJson } from "../../lib/json.js";
import { createExportButton, createExportButtons } from "../../ui/export.js";
import { createCard, createToolbar } from "../../ui/layout.js";
import { createTable, createTextColumn } from "../../ui/table.js";
import { computeSummary, mergeGaps } from "./report.js";

const REPORTS = [
  { name: "summary", title: "Summary", content: "Counts per service, handler and effect type, and the timeline." },
  { name: "requests", title: "Requests", content: "Every marked and tainted request." },
  {
    name: "undone",
    title: "Undone legitimate requests",
    content: "The requests that were not marked, with handler, principal and input.",
  },
  { name: "replayed", title: "Replayed requests", content: "Every request that a replay runs again or restores." },
  {
    name: "responses",
    title: "Responses",
    content: "The replayed requests whose outcome or output changes, with both.",
  },
  {
    name: "stopped",
    title: "Stopped requests",
    content: "The honest requests that a replay removes, with reason and pass.",
  },
  { name: "moved", title: "Moved requests", content: "The requests whose calls and sends go to other keys." },
  { name: "new-children", title: "New children", content: "The child requests that only the replay sends." },
  { name: "marked-children", title: "Marked children", content: "The marked child requests whose senders are kept." },
  { name: "pinned-writes", title: "Pinned writes", content: "The writes of removed requests that pins keep." },
  { name: "changes", title: "Changes", content: "Every changed field, before and after." },
  { name: "effects", title: "Effects", content: "Every effect, with its payload and status." },
  { name: "violations", title: "Broken rules", content: "The keys that break a rule of their service." },
  { name: "exposed", title: "Exposed queries", content: "The queries that were served a corrupted value." },
  {
    name: "lost-replies",
    title: "Lost replies",
    content: "The kept requests that got no reply from a corrupted service.",
  },
  {
    name: "external-calls",
    title: "External calls",
    content: "What removed requests have sent to services outside Untaint, and what reruns no longer send.",
  },
  { name: "orphans", title: "Orphans", content: "The child requests whose sender's record was lost." },
  {
    name: "expired-work",
    title: "Work of expired requests",
    content: "The pending children and effects of requests past the retention, and whether the repair stops each.",
    needsRetention: true,
  },
  {
    name: "worklist",
    title: "Worklist",
    content: "The effects that need a person, with their sign-offs.",
    needsDone: true,
  },
  {
    name: "timed-out",
    title: "Timed-out commands",
    content: "The commands that failed while the commit held them.",
    needsDone: true,
  },
];

/** @param {string} path @param {AbortSignal} signal */
async function loadCompleteSummary(path, signal) {
  const summary = await computeSummary(path, signal, ({ ready }) => ready);
  return {
    blob: new Blob([formatJson(summary)]),
    gaps: mergeGaps([
      summary.requests,
      summary.changes,
      summary.honest_requests,
      summary.lost_replies,
      summary.exposed,
    ]),
  };
}

/** @param {RepairContext} context */
export function renderExportTab({ repair, path, signal }) {
  /** @type {Column<(typeof REPORTS)[0]>[]} */
  const columns = [
    createTextColumn("Report", "title"),
    createTextColumn("Content", "content"),
    {
      title: "Download",
      isNumeric: true,
      render: ({ name }) =>
        createToolbar(
          name === "summary"
            ? createExportButton("Export JSON", `${path}/summary.json`, () => loadCompleteSummary(path, signal))
            : createExportButtons(`${path}/${name}`),
        ),
    },
  ];
  const reports = REPORTS.filter(
    ({ needsDone, needsRetention }) =>
      (repair.state === "done" || !needsDone) && (repair.starts_at_retention || !needsRetention),
  );
  return createCard(
    "Export",
    "Whole lists, as CSV or JSON Lines. Their exports are recorded in the audit log.",
    createTable(columns, reports, ""),
  );
}
