// JSON whose integers have 64 bits.

/** Parses JSON. An integer that a number cannot hold exactly becomes a bigint. @param {string} text */
export function parseJson(text) {
  return JSON.parse(text, reviveInteger);
}

/** The inverse of parseJson. @param {unknown} value */
export function formatJson(value) {
  const { rawJSON } = /** @type {JSON & {rawJSON: (text: string) => object}} */ (JSON);
  return JSON.stringify(value, (_name, member) => (typeof member === "bigint" ? rawJSON(String(member)) : member));
}

/** @param {string} _name @param {unknown} value @param {{source?: string}} [context] */
function reviveInteger(_name, value, context) {
  if (!Number.isInteger(value) || Number.isSafeInteger(value)) return value;
  if (context?.source === undefined) {
    throw new Error("This browser cannot read 64-bit integers exactly. Use a newer version.");
  }
  return /^-?\d+$/.test(context.source) ? BigInt(context.source) : value;
}
