// Downloads of lists. A link cannot carry the Authorization header, so the list is fetched and then saved.

import { sendRequest } from "../lib/api.js";
import { appendQuery } from "../lib/location.js";
import { createElement } from "./dom.js";
import { createForm } from "./forms.js";

const OBJECT_URL_LIFETIME_MILLIS = 60_000;

/** A stream that is cut off rejects here, so a saved file is complete. @param {string} target @param {string} fileName */
async function saveResponse(target, fileName) {
  const url = URL.createObjectURL(await (await sendRequest(target)).blob());
  createElement("a", { href: url, download: fileName }).click();
  setTimeout(() => URL.revokeObjectURL(url), OBJECT_URL_LIFETIME_MILLIS);
}

/** @param {string} submitLabel @param {string} path @param {Query} query @param {string} extension */
export function createExportButton(submitLabel, path, query, extension) {
  const fileName = `untaint${path.replaceAll("/", "-")}.${extension}`;
  const onSubmit = () => saveResponse(appendQuery(path, query), fileName);
  return createForm({ content: null, submitLabel, style: "secondary", onSubmit });
}

/** @param {string} path @param {Query} [query] */
export function createExportButtons(path, query = {}) {
  return [
    createExportButton("Export CSV", path, { ...query, format: "csv" }, "csv"),
    createExportButton("Export JSON", path, query, "jsonl"),
  ];
}
