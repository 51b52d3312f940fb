import { getJson, postSequencedChange } from "../../lib/api.js";
import { parseLocation } from "../../lib/location.js";
import { createAsyncView, createSlot } from "../../ui/async-view.js";
import { openCurrentConfirmation } from "../../ui/dialog.js";
import { createButton } from "../../ui/forms.js";
import { createBadge, createCard, createDescriptionList, createNotice, createToolbar } from "../../ui/layout.js";
import { createChoiceFilter, createFilteredList, createPagedList } from "../../ui/list.js";
import { HANDLER_COLUMN, KEY_COLUMN, REQUEST_COLUMN, SERVICE_COLUMN, STATUS_COLUMN } from "../../ui/table.js";
import { formatCount, renderMuted, renderRequestLink, renderText, renderValue, renderId } from "../../ui/text.js";

const DEFAULT_REQUESTS_PER_SECOND = 500;

const BUTTON_LABELS = {
  not_started: "Resubmit requests",
  running: "Change rate or pause",
  done: "Retry skipped requests",
};

const REASONS = new Map([
  ["descendant_failed", "It ran, and a child request below it failed"],
  ["marked", "Marked as malicious"],
  ["parent_undone", "Its sender was undone"],
  ["not_resubmittable", "The handler is not declared safe to run again"],
  ["original_failed", "The original failed, and its client may have retried"],
  ["original_interrupted", "The original did not finish, and its client may have retried"],
  ["descendant_marked", "It would send a marked request again"],
  ["write_conflict", "One of its writes would land after a later write"],
  ["order_conflict", "Its steps were interleaved with those of another undone request"],
  ["dependency_skipped", "It read a write of a request that was skipped or failed, or that another repair undid"],
  ["dependency_pending", "It must follow a request that is contained or still pending"],
  ["retry_pending", "It failed, and the later repair that names it has not retried it"],
  ["result_unknown", "It may have run before an accepted loss"],
  ["principal_contained", "Its principal is contained"],
  ["history_expired", "Its records have expired"],
  ["too_large", "It has too many writes, effects and descendants, or the log nodes need more heap"],
]);

/** @type {Column<{original_request_id: string}>} */
const ORIGINAL_COLUMN = { title: "Undone request", render: (row) => renderRequestLink(row.original_request_id) };

/** @type {Column<Api.ResubmittedRequest>[]} */
const REQUEST_COLUMNS = [
  STATUS_COLUMN,
  ORIGINAL_COLUMN,
  HANDLER_COLUMN,
  KEY_COLUMN,
  { title: "New request", render: REQUEST_COLUMN.render },
  { title: "Reason", render: ({ reason }) => renderText(REASONS.get(reason ?? "") ?? reason) },
];

/** @type {Column<Api.WithheldOperation>[]} */
const WITHHELD_COLUMNS = [
  { title: "Kind", render: (row) => createBadge(row.kind) },
  ORIGINAL_COLUMN,
  SERVICE_COLUMN,
  KEY_COLUMN,
  {
    title: "Field or effect",
    render: (row) =>
      row.type
        ? [renderId(row.effect_id), " ", renderText(row.type), " ", renderValue(row.payload)]
        : renderText(row.field),
  },
];

/** @param {string} path @param {Api.Resubmission["state"]} state */
function createRateButton(path, state) {
  const label = BUTTON_LABELS[state];
  const confirmRate = () =>
    openCurrentConfirmation(async (signal) => {
      /** @type {Api.Resubmission} */
      const status = await getJson(path, {}, signal);
      if (status.state !== state)
        throw new Error(`The resubmission is ${status.state} now. Go back to see what can be done with it.`);
      return {
        title: `${label}?`,
        description: `${isPaused(status) ? "It is paused. " : ""}Marked requests are never run, and no effect is executed twice.`,
        fields: [
          {
            name: "rate",
            label: "Requests per second and shard",
            type: "number",
            value: String(status.requests_per_second || DEFAULT_REQUESTS_PER_SECOND),
            hint: "0 pauses.",
            isRequired: true,
          },
        ],
        confirmLabel: "Confirm",
        style: "primary",
        onConfirm: ({ rate }) =>
          postSequencedChange(path, { requests_per_second: Number(rate), reviewed_state: state }),
      };
    });
  return createButton(label, confirmRate, {
    style: "primary",
    subject: state === "running" ? "the resubmission" : undefined,
  });
}

/** @param {Api.Resubmission} status */
function isPaused(status) {
  return status.state === "running" && status.requests_per_second === 0;
}

/** @param {Api.Resubmission} status @param {string} path @param {boolean} isOperator */
function renderStatus(status, path, isOperator) {
  const isRunning = status.state === "running";
  return [
    createToolbar(
      createBadge(isPaused(status) ? "paused" : status.state),
      isRunning && renderMuted(`${formatCount(status.requests_per_second)} requests per second and shard`),
      isOperator && createRateButton(path, status.state),
    ),
    isRunning &&
      status.waiting_for.length > 0 &&
      createNotice("info", `Shards that have not finished: ${status.waiting_for.join(", ")}.`),
    status.warnings?.map((warning) => createNotice("warning", "Warning: ", renderText(warning))),
    createDescriptionList("metrics", {
      Undone: formatCount(status.undone_requests),
      Running: formatCount(status.running),
      Completed: formatCount(status.completed),
      Failed: formatCount(status.failed),
      Skipped: formatCount(status.skipped),
    }),
  ];
}

/** @param {RepairContext} context @param {string} path */
function renderLists(context, path) {
  const filters = [createChoiceFilter("status", "Status", ["completed", "failed", "skipped"])];
  return [
    createCard(
      "Outcome of each request",
      null,
      createFilteredList(context, filters, {
        path: `${path}/requests`,
        columns: REQUEST_COLUMNS,
        emptyText: "No outcome yet.",
      }),
    ),
    createCard(
      "Withheld writes and effects",
      "What a resubmitted request did not do again. Changed, compensated and new effects are on the worklist.",
      createPagedList(
        context.signal,
        { path: `${path}/withheld`, columns: WITHHELD_COLUMNS, emptyText: "Nothing was withheld." },
        {},
      ),
    ),
  ];
}

/** @param {RepairContext} context */
export function renderResubmitTab(context) {
  const path = `${context.path}/resubmission`;
  const lists = createSlot(context.signal);
  let listedVersion = "";
  /** @param {Api.Resubmission} status */
  function renderResubmission(status) {
    // While requests run, a page would be stale at once.
    const isSettled = status.state === "done" || (isPaused(status) && status.running === 0);
    // A retry can start and end between two polls, and change only the reasons.
    const version = isSettled ? [status.revision, status.completed, status.failed, status.skipped].join() : "";
    if (version !== listedVersion)
      lists.show((signal) => isSettled && renderLists({ ...context, signal, query: parseLocation().query }, path));
    listedVersion = version;
    return renderStatus(status, path, context.isOperator);
  }
  const view = createAsyncView(
    context.signal,
    () => getJson(path, {}, context.signal),
    renderResubmission,
    () => true, // A finished resubmission can start again.
  );
  const description =
    "Most tainted requests were legitimate. Those whose handler is declared safe run again on the repaired data, in their original order.";
  return [createCard("Resubmit", description, view), lists.element];
}
