// A part of a page that shows data from the server, with its loading and error states.

import { ApiError } from "../lib/api.js";
import { waitMillis } from "../lib/delay.js";
import { formatTime } from "../lib/time.js";
import { createElement, patchContent, replaceContent } from "./dom.js";
import { createButton } from "./forms.js";
import { createLoadingState, createNotice, renderError } from "./layout.js";

const POLL_INTERVAL_MILLIS = 1000;

/** Content is marked as outdated once its next load has taken this long. */
const OUTDATED_AFTER_MILLIS = 3000;

/** @param {unknown} error */
function isTransient(error) {
  return error instanceof ApiError && error.isTransient;
}

/**
 * Loads and renders data, and polls while shouldPoll holds. A transient error is retried until the signal is aborted,
 * above the last content, which is marked with its time. Any other error ends the polling and offers a retry.
 * @template T
 * @param {AbortSignal} signal @param {() => Promise<T>} load @param {(data: T) => Content} render
 * @param {(data: T) => boolean} [shouldPoll]
 */
export function createAsyncView(signal, load, render, shouldPoll = () => false) {
  const status = createElement("div", { class: "stack" });
  const content = createElement("div", { class: "stack" });
  /** When the load of the content started. @type {number | null} */
  let contentMillis = null;
  /** @type {unknown} */
  let failure = null;

  function showOutdatedStatus() {
    content.classList.add("outdated");
    patchContent(status, [
      failure !== null && [
        renderError(failure),
        isTransient(failure) ? createLoadingState("Retrying…") : createButton("Retry", start),
      ],
      contentMillis !== null &&
        createNotice("warning", `Outdated: this is the state as of ${formatTime(contentMillis)}.`),
    ]);
  }

  async function runPollingLoop() {
    failure = null;
    replaceContent(status, createLoadingState());
    for (;;) {
      const startMillis = Date.now();
      const timer = contentMillis === null ? undefined : setTimeout(showOutdatedStatus, OUTDATED_AFTER_MILLIS);
      try {
        const data = await load().finally(() => clearTimeout(timer));
        signal.throwIfAborted();
        content.classList.remove("outdated");
        patchContent(content, render(data));
        replaceContent(status, null);
        contentMillis = startMillis;
        failure = null;
        if (!shouldPoll(data)) return;
      } catch (error) {
        signal.throwIfAborted();
        failure = error;
        showOutdatedStatus();
        if (!isTransient(error)) return;
      }
      await waitMillis(POLL_INTERVAL_MILLIS, signal);
    }
  }

  function start() {
    runPollingLoop().catch((error) => signal.aborted || reportError(error));
  }

  start();
  return createElement("div", { class: "stack" }, status, content);
}

/** Returns a container whose content can be replaced, which aborts the signal of the previous content. @param {AbortSignal} signal */
export function createSlot(signal) {
  const element = createElement("div", { class: "stack" });
  let controller = new AbortController();
  /** @param {(signal: AbortSignal) => Content} render */
  function show(render) {
    controller.abort();
    controller = new AbortController();
    replaceContent(element, render(AbortSignal.any([signal, controller.signal])));
  }
  return { element, show };
}
