import { getJson, getJsonLines } from "../lib/api.js";
import { createAsyncView } from "../ui/async-view.js";
import { createBadge, createCard, createDescriptionList, createHeading, createNotice } from "../ui/layout.js";
import { SERVICE_COLUMN, TIME_COLUMN, createCountColumn, createTable, createTextColumn } from "../ui/table.js";
import { formatCount, renderText } from "../ui/text.js";

/** @type {Column<Api.PlacedShard & {state: string}>[]} */
const SHARD_COLUMNS = [
  createTextColumn("Shard", "name"),
  { title: "State", render: (shard) => createBadge(shard.state) },
  createTextColumn("Owner", "owner"),
  {
    title: "Standby",
    render: (shard) => [
      renderText(shard.standby),
      shard.standby !== null && !shard.standby_current && shard.state !== "unknown" && [" ", createBadge("not_ready")],
    ],
  },
  createTextColumn("Moving to", "moving_to"),
  createCountColumn("Calls per second", "calls_per_second"),
];

/** @type {Column<Api.ServiceProcess>[]} */
const PROCESS_COLUMNS = [
  createTextColumn("Process", "name"),
  SERVICE_COLUMN,
  createTextColumn("Host", "host"),
  { title: "Health", render: (process) => createBadge(process.health) },
  { title: "State", render: (process) => createBadge(process.state) },
  { title: "Serves", render: (process) => renderNames(process.served_shards) },
  { title: "Stands by for", render: (process) => renderNames(process.standby_shards) },
];

/** @type {Column<Api.ShardMove>[]} */
const MOVE_COLUMNS = [
  TIME_COLUMN,
  createTextColumn("Shard", "shard"),
  createTextColumn("From", "from"),
  createTextColumn("To", "to"),
  { title: "Cause", render: (move) => createBadge(move.cause) },
];

/** @param {string[]} names */
function renderNames(names) {
  return renderText(names.length === 0 ? null : names.join(", "));
}

/** What is down comes first. @param {Api.Placement} placement */
function renderPlacement({ shards, processes, moves, failover_count, awaits_heartbeats: awaitsHeartbeats }) {
  const silentState = awaitsHeartbeats ? "unknown" : "down";
  const sortedShards = shards
    .toSorted((left, right) => Number(left.serving) - Number(right.serving))
    .map((shard) => ({ ...shard, state: shard.serving ? "serving" : silentState }));
  const sortedProcesses = processes
    .toSorted((left, right) => Number(left.health === "up") - Number(right.health === "up"))
    .map((process) => ({ ...process, health: process.health === "down" ? silentState : process.health }));
  /** @param {unknown[]} rows */
  const countRows = (rows) => (awaitsHeartbeats && rows.length > 0 ? "unknown" : formatCount(rows.length));
  return [
    awaitsHeartbeats && createNotice("info", "The coordinator has changed, and waits for the processes' heartbeats."),
    createDescriptionList("metrics", {
      "Shards down": countRows(shards.filter((shard) => !shard.serving)),
      "Shards without a standby": countRows(shards.filter((shard) => !shard.standby_current)),
      "Processes down": countRows(processes.filter((process) => process.health === "down")),
      Failovers: formatCount(failover_count),
    }),
    createCard("Last moves", null, createTable(MOVE_COLUMNS, moves.slice(0, 20), "No shard has moved.")),
    createCard("Shards", null, createTable(SHARD_COLUMNS, sortedShards, "The cluster has no shards.")),
    createCard("Processes", null, createTable(PROCESS_COLUMNS, sortedProcesses, "No process has started yet.")),
  ];
}

/** @param {Api.LogNode[]} nodes */
function renderLogNodes(nodes) {
  const names = nodes.filter((node) => !node.ready).map((node) => node.name);
  return names.length === 0
    ? createNotice("success", "All log nodes are ready.")
    : createNotice("danger", `Log nodes down or not ready: ${names.join(", ")}`);
}

/** @param {AbortSignal} signal */
export function createLogNodesView(signal) {
  return createAsyncView(
    signal,
    () => getJsonLines("/log-nodes", {}, signal),
    renderLogNodes,
    () => true,
  );
}

/** A process can be down while others serve all shards. @param {Api.Placement} placement */
function renderDownProcesses({ processes, awaits_heartbeats: awaitsHeartbeats }) {
  const names = processes
    .filter(({ health, state }) => health === "down" && state !== "removed")
    .map(({ name }) => name);
  return !awaitsHeartbeats && names.length > 0 && createNotice("warning", `Processes down: ${names.join(", ")}`);
}

/** @param {AbortSignal} signal */
export function createProcessesView(signal) {
  return createAsyncView(
    signal,
    () => getJson("/placement", {}, signal),
    renderDownProcesses,
    () => true,
  );
}

/** @param {PageContext} context */
export function renderPlacementPage({ signal }) {
  return [
    createHeading("Placement", "Which process serves each shard, and which one takes over if it fails."),
    createLogNodesView(signal),
    createAsyncView(
      signal,
      () => getJson("/placement", {}, signal),
      renderPlacement,
      () => true,
    ),
  ];
}
