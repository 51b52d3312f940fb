# The console's pages of a resubmission lose rows

**Found by** the model-written report `console`.

**Symptom.** With 3 log groups, paging through 3,950 outcomes gave 2,854 distinct rows. Each page was audited as an export.

**Cause.** The console cut pages by index from a stream that merges the groups in order of arrival.

**Fix.** The server serves both lists in pages, ordered by the original request id, with the last key as the cursor (`SortedPage`).

**Cost.** Each page reads the whole list on the server. Before, an early page could stop early.

**Tests.** `SortedPageTest`, `current-state.test.js`.
