// What a resubmit or a revert restores.

import { createNotice } from "../../ui/layout.js";
import { createLink, formatQuantity } from "../../ui/text.js";

/** Returns null unless the repair is a resubmit or a revert. @param {Api.Repair} repair */
export function describeRestoration({ mode, target_repair_id: targetId, replay, epoch }) {
  if (mode !== "resubmit" && mode !== "revert") return null;
  const count = formatQuantity(replay?.restored_requests ?? 0, "request");
  const scope =
    mode === "revert"
      ? "That includes the marked ones: if they were forged, the attack is in effect again."
      : "The marked ones stay removed.";
  return `This ${mode} ${epoch === null ? "restores" : "has restored"} ${count} that repair ${targetId} removed. ${scope} `;
}

/** @param {import("./report.js").Report} report */
export function renderRestorationNotices({ repair, restorations }) {
  const description = describeRestoration(repair);
  return [
    description !== null && createNotice(repair.mode === "revert" ? "warning" : "info", description),
    restorations.map(({ id, mode, replay }) =>
      createNotice(
        "warning",
        createLink(`Repair ${id}`, `/repairs/${id}`),
        ` is a ${mode} of this repair, and has restored ${formatQuantity(replay?.restored_requests ?? 0, "request")}. The counts below are those of this repair's commit.`,
      ),
    ),
  ];
}
