# The broken rules lacked the keys of reconcilers' child requests

This entry is model-written.

A reconciler that books in another service does so with `send`. `violations` had only the keys that the repair or a reconciler had written, so a balance that such a child made negative was missing, and nothing said so.

Descendants of reconcilers have the principal `untaint:reconciler`, so each log group now finds their writes in its index of principals. Not every step names its reconciler,
so the list also checks the keys that descendants of other repairs' reconcilers have written since the commit. Those rows are true as well.

Two cases have no right answer, and get a row without a key:

- A plan. A child is a live request that reads the state after the cutover.
- A child that has not ended, such as a delayed one. The list waits 2 s for it. Groups are read at different times, so all ends are read before the sends: otherwise a grandchild that is sent in between would be missed.

Marking the whole report `incomplete` was rejected: every replay with a reconciler would then fail `repair report`, although its other lists are complete.

`ReconciledViolationsTest.reportListsTheKeysOfChildRequestsAndCountsThoseThatHaveNotRun` has all three.
