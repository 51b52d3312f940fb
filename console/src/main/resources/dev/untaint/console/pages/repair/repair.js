// The page of one repair: its live status above one tab.

import { recordRepairState } from "../../charts/throughput.js";
import { getJson } from "../../lib/api.js";
import { createAsyncView, createSlot } from "../../ui/async-view.js";
import { createElement, replaceContent } from "../../ui/dom.js";
import { createEmptyState, createLoadingState } from "../../ui/layout.js";
import { renderText } from "../../ui/text.js";
import { renderApplyTab } from "./apply.js";
import { renderExplainTab } from "./explain.js";
import { renderExportTab } from "./export.js";
import { renderHeader } from "./header.js";
import {
  renderChangesTab,
  renderEffectsTab,
  renderExposedTab,
  renderLostRepliesTab,
  renderRequestsTab,
  renderViolationsTab,
} from "./lists.js";
import {
  renderMovedTab,
  renderNewChildrenTab,
  renderPinnedWritesTab,
  renderReplayedTab,
  renderResponsesTab,
  renderStoppedTab,
} from "./replay-lists.js";
import { renderSummaryTab } from "./summary.js";
import { renderWorklistTab } from "./worklist.js";

/** @type {{name: string, label: string, render: (context: RepairContext) => Content, needsDone?: boolean, isRelevant?: (repair: Api.Repair) => unknown}[]} */
const TABS = [
  { name: "summary", label: "Summary", render: renderSummaryTab },
  { name: "requests", label: "Requests", render: renderRequestsTab },
  { name: "replayed", label: "Kept", render: renderReplayedTab, isRelevant: (repair) => repair.replay },
  { name: "responses", label: "Responses", render: renderResponsesTab, isRelevant: (repair) => repair.replay },
  { name: "stopped", label: "Stopped", render: renderStoppedTab, isRelevant: (repair) => repair.replay },
  { name: "moved", label: "Moved", render: renderMovedTab, isRelevant: (repair) => repair.moved_requests },
  {
    name: "new-children",
    label: "New children",
    render: renderNewChildrenTab,
    isRelevant: (repair) => repair.replay?.new_children,
  },
  { name: "changes", label: "Changes", render: renderChangesTab },
  { name: "pinned-writes", label: "Pinned writes", render: renderPinnedWritesTab },
  { name: "effects", label: "Effects", render: renderEffectsTab },
  { name: "violations", label: "Broken rules", render: renderViolationsTab },
  { name: "exposed", label: "Exposed queries", render: renderExposedTab },
  // Only the summary knows whether it has rows, and then links to it.
  { name: "lost-replies", label: "Lost replies", render: renderLostRepliesTab, isRelevant: () => false },
  { name: "explain", label: "Explain", render: renderExplainTab },
  { name: "apply", label: "Apply", render: renderApplyTab },
  { name: "worklist", label: "Worklist", render: renderWorklistTab, needsDone: true },
  { name: "export", label: "Export", render: renderExportTab },
];

/** The tab is rendered again when this value changes. @param {Api.Repair} repair */
function getPhase({ state, expires_at: expiresAt }) {
  if (state === "blocked" && expiresAt !== undefined) return "tracing";
  return ["staging", "fencing", "applying", "blocked"].includes(state) ? "running" : state;
}

/** @param {(typeof TABS)[0]} tab @param {RepairContext} context */
function renderTab(tab, context) {
  const phase = getPhase(context.repair);
  if (phase === "cancelled") return createEmptyState("This repair was cancelled, and changed no data.");
  if (tab.needsDone && phase !== "done") return createEmptyState("This step follows once the repair is done.");
  if (phase === "tracing" && tab.name !== "apply")
    return createLoadingState("Tracing what depended on the marked requests…");
  return tab.render(context);
}

/** @param {PageContext} context */
export function renderRepairPage(context) {
  const {
    segments: [id = "", tabName],
    signal,
  } = context;
  const path = `/repairs/${id}`;
  const currentTab = TABS.find((tab) => tab.name === tabName) ?? TABS[0];
  const slot = createSlot(signal);
  const navigation = createElement("nav", { class: "tabs", "aria-label": "Repair" });
  /** Adds the tabs that have become relevant, and keeps the focus on the current one. @param {Api.Repair | null} repair */
  function showTabs(repair) {
    const tabs = TABS.filter((tab) => tab === currentTab || !tab.isRelevant || (repair && tab.isRelevant(repair)));
    if (tabs.length <= navigation.childElementCount) return;
    const hadFocus = navigation.contains(document.activeElement);
    replaceContent(
      navigation,
      tabs.map((tab) =>
        createElement("a", { href: `#${path}/${tab.name}`, "aria-current": tab === currentTab && "page" }, tab.label),
      ),
    );
    if (hadFocus) /** @type {HTMLElement} */ (navigation.querySelector("[aria-current]")).focus();
  }
  showTabs(null);
  let renderedPhase = "";
  /** @param {Api.Repair} repair */
  function renderStatus(repair) {
    recordRepairState(repair);
    showTabs(repair);
    // The reason changes when an apply stops at its bound, which can happen between two polls. The epoch ends the preview.
    const phase = `${getPhase(repair)} ${repair.reason} ${repair.epoch}`;
    if (phase !== renderedPhase) {
      renderedPhase = phase;
      slot.show((tabSignal) => renderTab(currentTab, { ...context, signal: tabSignal, repair, path }));
    }
    return renderHeader(repair, context.isOperator, currentTab.name);
  }
  const status = createAsyncView(
    signal,
    () => getJson(path, {}, signal),
    renderStatus,
    (repair) => repair.state !== "cancelled",
  );
  return [
    createElement(
      "div",
      { class: "repair-header" },
      createElement("h1", { tabindex: -1 }, "Repair ", renderText(id)),
      status,
    ),
    navigation,
    slot.element,
  ];
}
