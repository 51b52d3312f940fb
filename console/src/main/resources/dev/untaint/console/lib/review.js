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

/** Makes the next preview that the tab shows the reviewed one. @param {Api.Repair} repair */
export function discardReview(repair) {
  sessionStorage.removeItem(getStorageKey(repair));
}
