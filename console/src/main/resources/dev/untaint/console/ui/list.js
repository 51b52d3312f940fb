// Paged lists of the admin API, with their filters and exports.

import { ApiError } from "../lib/api.js";
import { parseTimeRange } from "../lib/input.js";
import { getViewState, replaceQuery, saveViewState } from "../lib/location.js";
import { loadPage } from "../lib/paging.js";
import { createAsyncView, createSlot } from "./async-view.js";
import { createElement } from "./dom.js";
import { createExportButtons } from "./export.js";
import { createButton, createFields, createForm } from "./forms.js";
import { createNotice, createToolbar, renderError, renderGaps } from "./layout.js";
import { createTable } from "./table.js";
import { formatCount, formatQuantity } from "./text.js";

/**
 * @template Row
 * @typedef {{path: string, columns: Column<Row>[], emptyText: string,
 *   renderPageHeader?: (page: Api.Page<Row>) => Content}} ListOptions
 */

/** @template Row @param {AbortSignal} signal @param {ListOptions<Row>} options @param {Query} query */
export function createPagedList(signal, { path, columns, emptyText, renderPageHeader }, query) {
  const slot = createSlot(signal);
  const isFiltered = Object.values(query).some(Boolean);
  /** The start of each page up to the current one. @type {{cursor: string | null, rowIndex: number, isRestart?: boolean}[]} */
  const starts = [...(getViewState(path) ?? [{ cursor: null, rowIndex: 0 }])];
  const position = createElement("span", { class: "muted position", role: "status" });
  const firstButton = createButton("First", () => showPage(1));
  const previousButton = createButton("Previous", () => showPage(Math.max(1, starts.length - 1)));
  const nextButton = createButton("Next", () => nextStart && showPage(starts.push(nextStart)));
  /** @type {(typeof starts)[0] | null} */
  let nextStart = null;

  /** @param {number} pageNumber @param {boolean} [isRestart] saved, so that its notice outlasts another load of the list */
  function showPage(pageNumber, isRestart = false) {
    starts.length = pageNumber;
    starts[0] = { ...starts[0], isRestart };
    saveViewState(path, starts);
    const { cursor, rowIndex } = starts[pageNumber - 1];
    nextStart = null;
    position.textContent = "";
    // Not `disabled`, which would take the focus from the button.
    firstButton.ariaDisabled = previousButton.ariaDisabled = String(pageNumber === 1);
    nextButton.ariaDisabled = "true";
    slot.show((pageSignal) =>
      createAsyncView(
        pageSignal,
        () =>
          loadPage(path, query, cursor, pageSignal).catch((error) => {
            if (cursor !== null && error instanceof ApiError && error.code === "stale_cursor") showPage(1, true);
            throw error;
          }),
        (page) => [
          isRestart && createNotice("warning", "The list has changed, so it starts again at its first page."),
          renderPageHeader?.(page),
          renderGaps("This list is incomplete", page),
          renderPage(page, rowIndex),
        ],
      ),
    );
  }

  /** @param {Api.Page<Row>} page @param {number} rowIndex */
  function renderPage({ items, next_cursor: cursor, total, incomplete }, rowIndex) {
    const endIndex = rowIndex + items.length;
    nextStart = cursor === null ? null : { cursor, rowIndex: endIndex };
    nextButton.ariaDisabled = String(cursor === null);
    const knownTotal = cursor === null ? endIndex : isFiltered ? null : total;
    const suffix = knownTotal === null ? "" : ` of ${formatQuantity(knownTotal, "row")}`;
    position.textContent = items.length === 0 ? "" : `${formatCount(rowIndex + 1)}–${formatCount(endIndex)}${suffix}`;
    if (cursor !== null) return createTable(columns, items, "No match so far. Next continues the search.");
    if (incomplete) return createTable(columns, items, "No such row is known.");
    return createTable(
      columns,
      items,
      rowIndex > 0 ? "No more rows." : isFiltered ? "Nothing matches these filters." : emptyText,
    );
  }

  showPage(starts.length, starts[0].isRestart);
  const toolbar = createToolbar(firstButton, previousButton, nextButton, position, createExportButtons(path, query));
  return createElement("div", { class: "stack" }, toolbar, slot.element);
}

/**
 * A form whose values are kept in the URL, above the result that render makes of them. If render throws, the error is
 * the result.
 * @param {PageContext} context @param {Field[]} fields @param {string} submitLabel
 * @param {(values: Record<string, string>, signal: AbortSignal) => Content} render
 */
export function createQueryView({ query, signal }, fields, submitLabel, render) {
  const slot = createSlot(signal);
  /** @param {Record<string, string>} values */
  function showResult(values) {
    slot.show((resultSignal) => {
      try {
        return render(values, resultSignal);
      } catch (error) {
        return renderError(error);
      }
    });
  }
  /** @param {Record<string, string>} values */
  function onSubmit(values) {
    replaceQuery(values);
    showResult(values);
  }
  showResult(Object.fromEntries(fields.map(({ name }) => [name, query[name] ?? ""])));
  return [createForm({ content: createFields(fields, query), submitLabel, onSubmit }), slot.element];
}

/**
 * A list below its filters. Each event "change" of changes loads it again, and leaves the filters as they are.
 * @template Row @param {PageContext} context @param {Field[]} filters @param {ListOptions<Row>} options
 * @param {EventTarget} [changes]
 */
export function createFilteredList(context, filters, options, changes) {
  return createQueryView(context, filters, "Filter", (values, signal) => {
    const slot = createSlot(signal);
    const showList = () => slot.show((listSignal) => createPagedList(listSignal, options, values));
    changes?.addEventListener("change", showList, { signal });
    showList();
    return slot.element;
  });
}

/** @param {string} name @param {string} label @param {string[]} values @returns {Field} */
export function createChoiceFilter(name, label, values) {
  return {
    name,
    label,
    options: { "": "any", ...Object.fromEntries(values.map((value) => [value, value.replaceAll("_", " ")])) },
  };
}

/**
 * Renders content once the server has read the fields From and To.
 * @param {AbortSignal} signal @param {Record<string, string>} values @param {(range: Api.TimeRange) => Content} render
 */
export function createTimeRangeView(signal, values, render) {
  return createAsyncView(signal, () => parseTimeRange(values, signal), render);
}
