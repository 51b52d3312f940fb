// Loads one page of a list.

import { getJson } from "./api.js";

const PAGE_ROW_COUNT = 50;

/** At this bound a page is returned short, and the next page continues the scan. */
const MAX_CALLS_PER_PAGE = 20;

/**
 * Joins the server's pages, which may be short or empty, until the page is full.
 * @param {string} path @param {Query} query @param {string | null} cursor @param {AbortSignal} signal
 * @returns {Promise<Api.Page<any>>}
 */
export async function loadPage(path, query, cursor, signal) {
  const page = { items: /** @type {unknown[]} */ ([]), next_cursor: cursor, total: null };
  for (let callCount = 0; callCount < MAX_CALLS_PER_PAGE && page.items.length < PAGE_ROW_COUNT; callCount++) {
    const limit = String(PAGE_ROW_COUNT - page.items.length);
    const part = await getJson(path, { ...query, limit, cursor: page.next_cursor }, signal);
    Object.assign(page, part, { items: [...page.items, ...part.items] });
    if (page.next_cursor === null) break;
  }
  return page;
}
