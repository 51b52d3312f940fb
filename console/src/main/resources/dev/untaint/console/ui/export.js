// Downloads of lists. A link cannot carry the Authorization header, so the list is fetched and then saved.

import { sendRequest } from "../lib/api.js";
import { appendQuery } from "../lib/location.js";
import { createElement } from "./dom.js";
import { createForm } from "./forms.js";

const OBJECT_URL_LIFETIME_MILLIS = 60_000;

/** @param {string} submitLabel @param {string} fileName @param {() => Promise<Blob>} loadContent */
export function createExportButton(submitLabel, fileName, loadContent) {
  async function saveFile() {
    const url = URL.createObjectURL(await loadContent());
    createElement("a", { href: url, download: `untaint${fileName.replaceAll("/", "-")}` }).click();
    setTimeout(() => URL.revokeObjectURL(url), OBJECT_URL_LIFETIME_MILLIS);
  }
  return createForm({ content: null, submitLabel, style: "secondary", onSubmit: saveFile });
}

/** @param {string} path @param {Query} [query] */
export function createExportButtons(path, query = {}) {
  /** A stream that is cut off rejects here, so a saved file is complete. @param {string} [format] */
  const loadList = async (format) => (await sendRequest(appendQuery(path, { ...query, format }))).blob();
  return [
    createExportButton("Export CSV", `${path}.csv`, () => loadList("csv")),
    createExportButton("Export JSON", `${path}.jsonl`, loadList),
  ];
}
