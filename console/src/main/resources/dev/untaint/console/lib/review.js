// The preview of each plan that this browser tab has reviewed. The server has one preview for all users, and any of
// them can refresh it, so the latest one does not say what this user saw.

/** @typedef {{asOf: string, requestCount: number, defaultBound: number, reruns?: {count: number, defaultBound: number}}} Review */

/** A repair's id alone repeats in a new cluster at the same address. @param {Api.Repair} repair */
function getStorageKey({ id, created_at: createdAt }) {
  return `untaint.review.${id}.${createdAt}`;
}

/** Returns the review of the plan. The first preview that the tab shows becomes it. @param {Api.Repair} repair @param {Review} shown @returns {Review} */
export function recordReview(repair, shown) {
  // A replay's reruns are counted after its requests, so they can be added later.
  const review = { ...shown, ...findReview(repair) };
  sessionStorage.setItem(getStorageKey(repair), JSON.stringify(review));
  return review;
}

/** @param {Api.Repair} repair @returns {Review | null} */
export function findReview(repair) {
  return JSON.parse(sessionStorage.getItem(getStorageKey(repair)) ?? "null");
}

/** Returns null while the summary's requests are being counted, and after the commit. @param {Api.Summary} summary @returns {Review | null} */
export function createReview({ as_of: asOf, requests, honest_requests: honest, committed }) {
  if (!requests || committed) return null;
  const review = { asOf, requestCount: requests.total, defaultBound: requests.default_max_tainted_requests };
  return honest?.default_max_rerun_requests == null
    ? review
    : { ...review, reruns: { count: honest.kept, defaultBound: honest.default_max_rerun_requests } };
}

/** Returns whether the summary has the reviewed numbers of removed and rerun requests. @param {Review | null} review @param {Api.Summary} summary */
export function hasReviewedSize(review, summary) {
  const current = createReview(summary);
  return current?.requestCount === review?.requestCount && current?.reruns?.count === review?.reruns?.count;
}

/** Makes the summary's preview the reviewed one, and returns whether it has one. @param {Api.Repair} repair @param {Api.Summary} summary */
export function replaceReview(repair, summary) {
  const review = createReview(summary);
  if (review) sessionStorage.setItem(getStorageKey(repair), JSON.stringify(review));
  return review !== null;
}

/** Stores the number of matches that this tab showed before it created the plan. @param {Api.Repair} repair @param {number} matchCount */
export function recordMatchCount(repair, matchCount) {
  sessionStorage.setItem(`${getStorageKey(repair)}.matches`, String(matchCount));
}

/** @param {Api.Repair} repair @returns {number | null} */
export function findMatchCount(repair) {
  return JSON.parse(sessionStorage.getItem(`${getStorageKey(repair)}.matches`) ?? "null");
}
