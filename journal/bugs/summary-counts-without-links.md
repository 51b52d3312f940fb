# Counts of the console's Summary did not link to their rows

**Found by** a model that used the console in a browser. A first fix only took "each" out of the promise in `docs/console.md`.

**Symptom.** Kept, Restored and the lost replies led to Export. The counts in the tables, and a removal's lost requests, had no link.

**Cause.** `replayed` had no pages, and no tab showed it or `lost-replies`. The tables linked a row's name, with one filter for all its counts.

**Fix.** `replayed` has pages and the filter `restored`. Both lists have a tab, and each count has its own filters.

**Cost.** The first page of `replayed` makes the coordinator write the whole list to its disk.

**Open.** No list has the rows of Corrected, Already attempted, Writes or Requests tainted, and `changes` has no filter for Absent before. A link to a longer list would show other rows than were counted.

**Tests.** In `replay.test.js`, "links each count of the Summary to as many rows" follows each link. "links the counts for which no list exists" is an expected failure.
