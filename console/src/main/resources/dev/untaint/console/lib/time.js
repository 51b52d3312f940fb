// Parses and formats times. The console shows UTC only, in a format that its time fields accept.

const RELATIVE_TIME = /^(\d{1,6}) ?(s|secs?|seconds?|m|mins?|minutes?|h|hours?|d|days?) ago$/i;
const ABSOLUTE_TIME = /^(\d{4}-\d\d-\d\d)(?:[T ](\d\d:\d\d(?::\d\d(?:\.\d+)?)?))? ?(\S*)$/i;
const OFFSET = /^(?:UTC|GMT)?([+-]\d\d):?(\d\d)?$/i;

/** @type {Record<string, number>} */
const UNIT_MILLIS = { s: 1000, m: 60_000, h: 3_600_000, d: 86_400_000 };

/**
 * Returns an RFC 3339 time, or undefined for blank text. Text that could mean two instants is refused, since a time
 * decides what is undone.
 * @param {string | undefined} input
 */
export function parseTime(input, nowMillis = Date.now()) {
  const text = input?.trim();
  if (!text) return undefined;
  const relative = RELATIVE_TIME.exec(text);
  if (relative) {
    return new Date(nowMillis - Number(relative[1]) * UNIT_MILLIS[relative[2][0].toLowerCase()]).toISOString();
  }
  const [, date, time = "00:00", zone] = ABSOLUTE_TIME.exec(text) ?? [];
  if (!date) throw new Error(`"${text}" is not a time. Use "2027-01-07 10:00 UTC" or "5h ago".`);
  const [, hours, minutes = "00"] = OFFSET.exec(/^(Z|UTC|GMT)$/i.test(zone) ? "+00" : zone) ?? [];
  if (!hours) throw new Error(`"${text}" is ambiguous. End it with UTC or an offset such as +01:00.`);
  const instant = new Date(`${date}T${time}${hours}:${minutes}`);
  // Date accepts 30 February, as a day in March.
  if (Number.isNaN(instant.getTime()) || !new Date(date).toISOString().startsWith(date)) {
    throw new Error(`"${text}" is not a valid date and time.`);
  }
  return instant.toISOString();
}

/** @param {string | number} time */
export function formatTime(time) {
  return new Date(time).toISOString().replace("T", " ");
}

/** @param {number} seconds */
export function formatDuration(seconds) {
  if (seconds < 120) return `${Math.ceil(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}
