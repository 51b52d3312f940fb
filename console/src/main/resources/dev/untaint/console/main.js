// The entry point: chooses between the sign-in page and the page that the URL's fragment names.

import { getJson } from "./lib/api.js";
import { parseLocation } from "./lib/location.js";
import { getToken, onSessionChange } from "./lib/session.js";
import { renderAuditPage } from "./pages/audit.js";
import { renderContainPage } from "./pages/contain.js";
import { renderFindPage } from "./pages/find.js";
import { renderKeyHistoryPage } from "./pages/key-history.js";
import { renderOverviewPage } from "./pages/overview.js";
import { renderPlacementPage } from "./pages/placement.js";
import { renderRepairPage } from "./pages/repair/repair.js";
import { renderRequestPage } from "./pages/request.js";
import { renderSelectPage } from "./pages/select.js";
import { renderSignInPage } from "./pages/sign-in.js";
import { renderTokensPage } from "./pages/tokens.js";
import { createAsyncView } from "./ui/async-view.js";
import { createHeading } from "./ui/layout.js";
import { createShell } from "./ui/shell.js";

/** @type {Map<string, (context: PageContext) => Content>} */
const PAGES = new Map([
  ["", renderOverviewPage],
  ["find", renderFindPage],
  ["requests", renderRequestPage],
  ["key-history", renderKeyHistoryPage],
  ["contain", renderContainPage],
  ["select", renderSelectPage],
  ["repairs", renderRepairPage],
  ["placement", renderPlacementPage],
  ["audit", renderAuditPage],
  ["tokens", renderTokensPage],
]);

/** @type {Api.Identity | null} */
let identity = null;
let pageController = new AbortController();

function renderApplication() {
  pageController.abort();
  pageController = new AbortController();
  const { signal } = pageController;
  if (getToken() === null) {
    identity = null;
    document.body.replaceChildren(renderSignInPage());
    document.querySelector("input")?.focus();
  } else if (identity === null) {
    const loadIdentity = async () => {
      identity = await getJson("/identity", {}, signal);
      renderApplication();
    };
    document.body.replaceChildren(createAsyncView(signal, loadIdentity, () => null));
  } else {
    renderPage(identity, signal);
  }
}

/** @param {Api.Identity} user @param {AbortSignal} signal */
function renderPage(user, signal) {
  const {
    segments: [name = "", ...segments],
    query,
  } = parseLocation();
  const render = PAGES.get(name) ?? (() => createHeading("Page not found", "Choose a page from the navigation."));
  const content = render({ segments, query, signal, isOperator: user.role === "operator" });
  document.body.replaceChildren(createShell(user, name, content));
  const heading = document.querySelector("h1");
  document.title = `${heading?.textContent} · Untaint`;
  window.scrollTo(0, 0);
  // The next Tab key then continues in the page, and not at the start of the navigation.
  const currentTab = /** @type {HTMLElement | null} */ (document.querySelector(".tabs [aria-current]"));
  (currentTab ?? heading)?.focus();
}

window.addEventListener("hashchange", renderApplication);
onSessionChange(renderApplication);
renderApplication();
