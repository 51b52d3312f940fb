// A part of a page that shows data from the server, with its loading and error states.

import { ApiError } from "../lib/api.js";
import { waitMillis } from "../lib/delay.js";
import { createElement, patchContent, replaceContent } from "./dom.js";
import { createButton } from "./forms.js";
import { createLoadingState, renderError } from "./layout.js";

const POLL_INTERVAL_MILLIS = 1000;

/**
 * Loads and renders data, and polls while shouldPoll holds. A transient error is retried until the signal is aborted,
 * above the last content. Any other error ends the polling and offers a retry.
 * @template T
 * @param {AbortSignal} signal @param {() => Promise<T>} load @param {(data: T) => Content} render
 * @param {(data: T) => boolean} [shouldPoll]
 */
export function createAsyncView(signal, load, render, shouldPoll = () => false) {
  const status = createElement("div", { class: "stack" });
  const content = createElement("div", { class: "stack" });

  async function runPollingLoop() {
    replaceContent(status, createLoadingState());
    for (;;) {
      try {
        const data = await load();
        signal.throwIfAborted();
        patchContent(content, render(data));
        replaceContent(status, null);
        if (!shouldPoll(data)) return;
      } catch (error) {
        signal.throwIfAborted();
        const isTransient = error instanceof ApiError && error.isTransient;
        patchContent(status, [
          renderError(error),
          isTransient ? createLoadingState("Retrying…") : createButton("Retry", start),
        ]);
        if (!isTransient) return;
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
