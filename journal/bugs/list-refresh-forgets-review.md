# Refresh preview on a list tab forgets the review

**Found by** a model-written test of the fixes.

**Symptom.** After **Refresh preview** on Effects, the header no longer warned that the plan had grown, and another user's refresh set the default maximum of Apply.

**Cause.** The refresh discarded the review, and only the Requests list recorded a new one. Leaving Summary or Apply during a refresh could lose the review in the same way.

**Fix.** A review is never discarded. `replaceReview` overwrites it once the refreshed summary has its request count.

**Cost.** A list reloads only after the new preview has counted its requests.

**Test.** `review.test.js`, "keeps the review of a refresh on a list tab when someone else refreshes".
