# A button kept the action of an earlier state

**Found by** a CI run on an idle machine, after the same test had passed on busy ones. "Retry skipped requests" opened no form, so the dialog blocked the following tests of `workflow.test.js`.

**Cause.** Polling patches the page, and keeps an element whose attributes are equal, with its listeners. A fast resubmission went from `not_started` to `done` between two polls, so the button got
the new label and kept the old state. Its dialog then refused, because the state had changed.

**Fix.** A button has its label as an attribute, so another label replaces it. No cost is known.

**Test.** "gives a button whose label changes its new action" in `review.test.js`. The test that failed is unchanged.
