// Reads a file of ids in the formats of the command line's --ids-file.

/**
 * Parses a plain list, or the request_id or trace_id column of CSV: UTF-8 or UTF-16 with a byte order mark, and
 * commas, semicolons or tabs.
 * @param {Uint8Array} bytes
 * @returns {{holdsTraceIds: boolean, ids: string[]}} distinct ids, and at least one
 */
export function parseIdsFile(bytes) {
  const encoding = { 0xff: "utf-16le", 0xfe: "utf-16be" }[bytes[0]] ?? "utf-8";
  const rows = parseRows(new TextDecoder(encoding).decode(bytes).replace(/^sep=.\r?\n/, ""));
  const columns = (rows[0] ?? []).map((name) => name.toLowerCase().replace(/[^a-z]/g, ""));
  const holdsTraceIds = !columns.includes("requestid") && columns.includes("traceid");
  const columnIndex = columns.indexOf(holdsTraceIds ? "traceid" : "requestid");
  if (columnIndex < 0 && rows.some((row) => row.slice(1).some(Boolean))) {
    throw new Error("The file has several columns, and none is named request_id or trace_id.");
  }
  const ids = columnIndex < 0 ? rows.map((row) => row[0]) : rows.slice(1).map((row) => row[columnIndex]);
  const missingIndex = ids.findIndex((id) => !id);
  if (missingIndex >= 0) throw new Error(`Data row ${missingIndex + 1} of the file has no id.`);
  if (ids.length === 0) throw new Error("The file holds no id.");
  return { holdsTraceIds, ids: [...new Set(ids)] };
}

/** Returns the trimmed cells of each row that is not blank. Escaped quotes stay doubled, as no id has one. @param {string} text */
function parseRows(text) {
  const header = text.trimStart().split(/[\r\n]/, 1)[0];
  const delimiter = /[,;\t]/.exec(header.replace(/"[^"]*"/g, ""))?.[0] ?? ",";
  const cellPattern = new RegExp(`(?: *"([^"]*(?:""[^"]*)*)" *|([^${delimiter}\r\n]*))(${delimiter}|\r\n?|\n|$)`, "gy");
  /** @type {string[][]} */
  const rows = [[]];
  for (const [, quoted, unquoted, terminator] of text.matchAll(cellPattern)) {
    rows[rows.length - 1].push((quoted ?? unquoted).trim());
    if (terminator !== delimiter) rows.push([]);
  }
  return rows.filter((row) => row.some(Boolean));
}
