import { getJsonLines, postJson, sendRequest } from "../lib/api.js";
import { createAsyncView } from "../ui/async-view.js";
import { openConfirmation } from "../ui/dialog.js";
import { createElement, replaceContent } from "../ui/dom.js";
import { createButton, createFields, createForm } from "../ui/forms.js";
import { createBadge, createCard, createHeading, createNotice } from "../ui/layout.js";
import { createTable, createTextColumn } from "../ui/table.js";
import { renderText, renderTime } from "../ui/text.js";

/** @type {Field[]} */
const FIELDS = [
  { name: "name", label: "Name", isRequired: true },
  {
    name: "role",
    label: "Role",
    options: { viewer: "viewer: reads only", operator: "operator: contains and repairs" },
  },
];

/** @type {Column<Api.Token>[]} */
const COLUMNS = [
  createTextColumn("Name", "name"),
  { title: "Role", render: (token) => createBadge(token.role) },
  { title: "Created", render: (token) => renderTime(token.created_at) },
  createTextColumn("Created by", "created_by"),
  { title: "Action", render: ({ name }) => createButton("Revoke", () => confirmRevocation(name), { subject: name }) },
];

/** @param {string} name */
function confirmRevocation(name) {
  openConfirmation({
    title: "Revoke the token?",
    description: ["The token ", renderText(name), " will be refused from its next call on."],
    confirmLabel: "Revoke token",
    onConfirm: () => sendRequest(`/tokens/${encodeURIComponent(name)}`, { method: "DELETE" }),
  });
}

/** @param {PageContext} context */
export function renderTokensPage({ signal, isOperator }) {
  const heading = createHeading("Tokens", "Give each person a named token, so that the audit log says who acted.");
  if (!isOperator) return [heading, createNotice("info", "Managing tokens needs an operator token.")];
  const result = createElement("div", { class: "stack" });
  /** @param {Record<string, string>} values */
  async function createToken(values) {
    replaceContent(result, null);
    const { name, role, token } = await postJson("/tokens", values);
    // The second click of a double click then submits nothing, which would replace the secret with an error.
    form.reset();
    replaceContent(
      result,
      createNotice(
        "success",
        `Copy the token now. It is shown only once, and belongs to the ${role} ${name}: `,
        createElement("code", { class: "secret" }, token),
      ),
    );
  }
  const form = createForm({ content: createFields(FIELDS), submitLabel: "Create token", onSubmit: createToken });
  const list = createAsyncView(
    signal,
    () => getJsonLines("/tokens", {}, signal),
    (tokens) => createTable(COLUMNS, tokens, "No named token yet."),
    () => true,
  );
  return [heading, createCard("New token", null, form, result), createCard("Named tokens", null, list)];
}
