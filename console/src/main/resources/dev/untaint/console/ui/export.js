// Downloads of lists. A link cannot carry the Authorization header, so the list is fetched and then saved.

import { sendRequest } from "../lib/api.js";
import { appendQuery } from "../lib/location.js";
import { createElement, replaceContent } from "./dom.js";
import { createForm } from "./forms.js";
import { renderGaps } from "./layout.js";

const OBJECT_URL_LIFETIME_MILLIS = 60_000;

/** The server computes a whole list before it sends the headers. */
const LIST_TIMEOUT_MILLIS = 600_000;

/**
 * An incomplete list is saved under a name that says so, with a warning.
 * @param {string} submitLabel @param {string} fileName @param {() => Promise<{blob: Blob, gaps: Api.Gaps}>} loadContent
 */
export function createExportButton(submitLabel, fileName, loadContent) {
  const warning = createElement("div", { class: "stack form-error" });
  async function saveFile() {
    replaceContent(warning, null);
    const { blob, gaps } = await loadContent();
    const url = URL.createObjectURL(blob);
    const prefix = gaps.incomplete ? "untaint-incomplete" : "untaint";
    createElement("a", { href: url, download: prefix + fileName.replaceAll("/", "-") }).click();
    setTimeout(() => URL.revokeObjectURL(url), OBJECT_URL_LIFETIME_MILLIS);
    replaceContent(warning, renderGaps("The saved file is incomplete", gaps));
  }
  const form = createForm({ content: null, submitLabel, style: "secondary", onSubmit: saveFile });
  form.append(warning);
  return form;
}

/** @param {string} path @param {Query} [query] */
export function createExportButtons(path, query = {}) {
  /** A stream that is cut off rejects here, so a saved file is complete. @param {string} [format] */
  async function loadList(format) {
    const response = await sendRequest(appendQuery(path, { ...query, format }), { timeoutMillis: LIST_TIMEOUT_MILLIS });
    const reasons = response.headers.get("Untaint-Incomplete-Reasons");
    return {
      blob: await response.blob(),
      gaps: { incomplete: reasons !== null, incomplete_reasons: reasons ? [reasons] : [] },
    };
  }
  return [
    createExportButton("Export CSV", `${path}.csv`, () => loadList("csv")),
    createExportButton("Export JSON", `${path}.jsonl`, loadList),
  ];
}
