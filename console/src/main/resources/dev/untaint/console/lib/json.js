// JSON whose integers have 64 bits, and whose documents have decimals of any precision.

/** The members that hold an application's own JSON, which the console only shows. */
const DOCUMENT_MEMBERS = ["input", "payload"];

const { rawJSON, isRawJSON } =
  /** @type {JSON & {rawJSON: (text: string) => object, isRawJSON: (value: unknown) => value is {rawJSON: string}}} */ (
    JSON
  );

/**
 * Parses JSON. A number in a document keeps its text. Elsewhere, an integer that a number cannot hold exactly becomes a
 * bigint.
 * @param {string} text
 */
export function parseJson(text) {
  return convertNumbers(JSON.parse(text, preserveNumberText));
}

/** The inverse of parseJson. @param {unknown} value */
export function formatJson(value) {
  return JSON.stringify(value, (_name, member) => (typeof member === "bigint" ? rawJSON(String(member)) : member));
}

/** @param {string} _name @param {unknown} value @param {{source?: string}} [context] */
function preserveNumberText(_name, value, context) {
  if (typeof value !== "number") return value;
  if (context?.source === undefined) throw new Error("This browser cannot read numbers exactly. Use a newer version.");
  return Number.isSafeInteger(value) && String(value) === context.source ? value : rawJSON(context.source);
}

/** Converts the preserved numbers outside documents, in place. @param {any} value @returns {any} */
function convertNumbers(value) {
  if (isRawJSON(value)) return /^-?\d+$/.test(value.rawJSON) ? BigInt(value.rawJSON) : Number(value.rawJSON);
  if (typeof value === "object" && value !== null) {
    for (const name of Object.keys(value)) {
      if (!DOCUMENT_MEMBERS.includes(name)) value[name] = convertNumbers(value[name]);
    }
  }
  return value;
}
