// The signed-off rows of earlier worklists that a later repair has opened again.

import { ApiError, getJson, getJsonLines } from "../../lib/api.js";
import { createAsyncView } from "../../ui/async-view.js";
import { createNotice } from "../../ui/layout.js";
import { createLink, formatCount } from "../../ui/text.js";

const GONE_STATUS = 410;

/**
 * Returns null once the worklist has expired.
 * @param {string} path that of a repair that is done @param {AbortSignal} signal @returns {Promise<Api.WorklistSummary | null>}
 */
export function findWorklistSummary(path, signal) {
  return getJson(`${path}/worklist/summary`, {}, signal).catch((error) => {
    if (error instanceof ApiError && error.status === GONE_STATUS) return null;
    throw error;
  });
}

/**
 * Returns a notice if the worklist of a repair has or may have such rows.
 * @param {string} id @param {AbortSignal} signal @returns {Promise<Content>}
 */
async function loadNotice(id, signal) {
  const path = `/repairs/${id}/worklist`;
  const summary = await findWorklistSummary(`/repairs/${id}`, signal);
  /** @type {Api.WorklistItem[]} */
  const openRows = summary?.open ? await getJsonLines(path, { open: "true" }, signal) : [];
  const count = openRows.filter((row) => row.sign_off !== null).length;
  const link = createLink(`repair ${id}`, path, { open: "true" });
  if (count > 0) {
    const bound = summary?.incomplete ? "at least " : "";
    return createNotice(
      "warning",
      "Signed-off effects of ",
      link,
      ` that are open again: ${bound}${formatCount(count)}.`,
    );
  }
  return (
    summary?.incomplete === true &&
    createNotice(
      "warning",
      "The worklist of ",
      link,
      " is incomplete, so this repair may rely on an effect that it lacks.",
    )
  );
}

/** @param {RepairContext} context */
export function createReopenedView({ repair, signal }) {
  async function loadNotices() {
    /** @type {Api.Repair[]} */
    const repairs = await getJsonLines("/repairs", {}, signal);
    /** @type {Content[]} */
    const notices = [];
    // One at a time, since the coordinator computes each worklist within one memory budget.
    for (const { id, state, epoch } of repairs)
      if (state === "done" && Number(epoch) < Number(repair.epoch)) notices.push(await loadNotice(id, signal));
    return notices;
  }
  return createAsyncView(signal, loadNotices, (notices) => notices);
}
