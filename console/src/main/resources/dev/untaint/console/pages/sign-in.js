import { sendRequest } from "../lib/api.js";
import { startSession } from "../lib/session.js";
import { createElement } from "../ui/dom.js";
import { createField, createForm } from "../ui/forms.js";
import { createCard } from "../ui/layout.js";
import { createLogo } from "../ui/shell.js";

/** @param {Record<string, string>} values */
async function signIn(values) {
  const token = values.token.trim();
  if (!/^[ -~]+$/.test(token)) throw new Error("A token has only printable ASCII characters.");
  await sendRequest("/identity", { token }).catch((error) => {
    throw error.status === 401 ? new Error("The cluster does not know this token. It may have been revoked.") : error;
  });
  startSession(token);
}

export function renderSignInPage() {
  const hint = "A named token, or the content of the cluster's admin_token_file. It is kept until this tab closes.";
  const content = createField({ name: "token", label: "Admin token", type: "password", hint, isRequired: true });
  const form = createForm({ content, submitLabel: "Sign in", layout: "stack", onSubmit: signIn });
  return createElement("main", { class: "sign-in" }, createLogo(), createCard("Sign in", null, form));
}
