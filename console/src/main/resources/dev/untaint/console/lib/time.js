// Formats times. The console shows UTC only, in a format that its time fields accept.

/** @param {string | number} time */
export function formatTime(time) {
  return new Date(time).toISOString().replace("T", " ");
}

/** @param {number} seconds */
export function formatDuration(seconds) {
  if (seconds < 120) return `${Math.ceil(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}
