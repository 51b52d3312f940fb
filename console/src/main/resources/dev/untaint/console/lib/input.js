// What people type and upload. The server parses it, as it does for the command line.
import { getJson, sendRequest } from "./api.js";

/**
 * Returns RFC 3339 times, or null for a blank field.
 * @param {Record<string, string | undefined>} values @param {AbortSignal} signal @returns {Promise<Api.TimeRange>}
 */
export async function parseTimeRange(values, signal) {
  const query = { from: values.from?.trim(), to: values.to?.trim() };
  return query.from || query.to ? getJson("/time-range", query, signal) : { from: null, to: null };
}

/** @param {Blob} file @returns {Promise<Api.IdLists>} */
export async function parseIdsFile(file) {
  const gzipBody = await new Response(file.stream().pipeThrough(new CompressionStream("gzip"))).arrayBuffer();
  return (await sendRequest("/id-files", { method: "POST", gzipBody })).json();
}
