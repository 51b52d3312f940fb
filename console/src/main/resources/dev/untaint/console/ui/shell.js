// The navigation around every page.

import { endSession } from "../lib/session.js";
import { createElement } from "./dom.js";
import { createButton } from "./forms.js";
import { createBadge } from "./layout.js";
import { renderText } from "./text.js";

/** Each entry links to its first page, and is current on all of them. */
const NAVIGATION = [
  { label: "Overview", pages: ["", "repairs"] },
  { label: "Find", pages: ["find", "requests"] },
  { label: "Key history", pages: ["key-history"] },
  { label: "Contain", pages: ["contain"] },
  { label: "Select", pages: ["select"] },
  { label: "Placement", pages: ["placement"] },
  { label: "Audit", pages: ["audit"] },
  { label: "Tokens", pages: ["tokens"], needsOperator: true },
];

export function createLogo() {
  return createElement("span", { class: "logo" }, createElement("img", { src: "logo.svg", alt: "" }), "Untaint");
}

/** @param {Api.Identity} user @param {string} pageName @param {Content} content */
export function createShell(user, pageName, content) {
  const links = NAVIGATION.filter((entry) => user.role === "operator" || !entry.needsOperator).map(({ label, pages }) =>
    createElement("a", { href: `#/${pages[0]}`, "aria-current": pages.includes(pageName) && "page" }, label),
  );
  const header = createElement(
    "header",
    { class: "top-bar" },
    createLogo(),
    createElement("nav", { "aria-label": "Main" }, links),
    renderText(user.name),
    createBadge(user.role),
    createButton("Sign out", endSession),
  );
  return createElement("div", {}, header, createElement("main", {}, content));
}
