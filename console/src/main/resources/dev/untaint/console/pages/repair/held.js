// The effects and child requests that a repair holds for an operator's release.

import { createCard } from "../../ui/layout.js";
import { createCountColumn, createTable, createTextColumn } from "../../ui/table.js";
import { formatQuantity } from "../../ui/text.js";

/** @param {Api.Repair} repair */
function listHeldChildren({ findings = [] }) {
  return findings.filter((finding) => finding.kind === "held_children");
}

/** Returns null if the repair holds nothing. @param {Api.Repair} repair @param {Api.ChangeSummary} changes */
export function describeHeldCounts(repair, changes) {
  const effectCount = changes.held_effects.reduce((sum, { held }) => sum + held, 0);
  const childCount = listHeldChildren(repair).reduce((sum, { count }) => sum + count, 0);
  return effectCount + childCount === 0
    ? null
    : `${formatQuantity(effectCount, "effect")} and ${formatQuantity(childCount, "child request")}`;
}

/** @param {Api.Repair} repair @param {Api.ChangeSummary} changes */
export function renderHeldCounts(repair, changes) {
  const rows = [
    ...changes.held_effects.map(({ service, type, held, attempted }) => ({
      kind: "effect",
      subject: `${service}/${type}`,
      held,
      attempted,
    })),
    ...listHeldChildren(repair).map(({ subject, count }) => ({
      kind: "child request",
      subject,
      held: count,
      attempted: null,
    })),
  ];
  /** @type {Column<(typeof rows)[0]>[]} */
  const columns = [
    createTextColumn("Kind", "kind"),
    createTextColumn("Type or handler", "subject"),
    createCountColumn("Held", "held"),
    createCountColumn("Already attempted", "attempted"),
  ];
  return (
    rows.length > 0 &&
    createCard(
      "Held for a release",
      "These run only if an operator releases them, with the apply or from the worklist. A held timer or job is suspended until then. A release may repeat an effect that was already attempted.",
      createTable(columns, rows, ""),
    )
  );
}
