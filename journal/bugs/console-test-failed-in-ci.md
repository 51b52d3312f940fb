# The console's test failed once in CI

**Found by** CI, on a tree that was never released.

**Symptom.** The only output that was kept names the suite "the console".

**Cause.** Not established. That tree's suite passed 6 of 6 runs on a busy machine, as root, with `CI=true` and without standard input. Reading found two races.
That tree ran `bin/test-release` beside the suite, and both chose free ports from overlapping ranges before they bound them. And Playwright's `fill` does not wait
for a modal dialog to close, so it could type into an inert field. Also, the Lift dialog sent the count of its first rendering, which the server refuses if more is held.

**Fix.** The suites choose ports outside the range of `Ports`, and click a field before they fill it. The Lift dialog reads its count when it opens. `.ci/run` runs its steps in turn.

**Cost.** None.

**Tests.** None reproduces the failure. A later failure of the same suite, on an idle machine, had [a cause](button-keeps-earlier-action.md) that is fixed and tested. It may have been the same one.
