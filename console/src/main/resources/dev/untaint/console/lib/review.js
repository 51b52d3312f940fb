// The preview of each plan that this browser tab has reviewed. The server has one preview for all users, and any of
// them can refresh it, so the latest one does not say what this user saw.

/** @typedef {{asOf: string, requestCount: number, defaultBound: number}} Review */

/** A repair's id alone repeats in a new cluster at the same address. @param {Api.Repair} repair */
function getStorageKey({ id, created_at: createdAt }) {
  return `untaint.review.${id}.${createdAt}`;
}

/** Returns the review of the plan. The first preview that the tab shows becomes it. @param {Api.Repair} repair @param {Review} shown @returns {Review} */
export function recordReview(repair, shown) {
  const review = sessionStorage.getItem(getStorageKey(repair)) ?? JSON.stringify(shown);
  sessionStorage.setItem(getStorageKey(repair), review);
  return JSON.parse(review);
}

/** @param {Api.Repair} repair @returns {Review | null} */
export function findReview(repair) {
  return JSON.parse(sessionStorage.getItem(getStorageKey(repair)) ?? "null");
}

/** Returns null while the summary's requests are being counted, and after the commit. @param {Api.Summary} summary @returns {Review | null} */
export function createReview({ as_of: asOf, requests, committed }) {
  return requests && !committed
    ? { asOf, requestCount: requests.total, defaultBound: requests.default_max_tainted_requests }
    : null;
}

/** Makes the summary's preview the reviewed one, and returns whether it has one. @param {Api.Repair} repair @param {Api.Summary} summary */
export function replaceReview(repair, summary) {
  const review = createReview(summary);
  if (review) sessionStorage.setItem(getStorageKey(repair), JSON.stringify(review));
  return review !== null;
}
