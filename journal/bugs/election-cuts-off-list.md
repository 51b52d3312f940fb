# An election cut off a list that had started

**Found by** CI: `RepairFaultsTest.blockedRepairNamesWhatItWaitsForAndResumes` failed once, while it read `GET /v1/history`.

**Symptom.** The export ended without its last chunk, although all nodes ran. 32 runs of that test passed. With its export repeated for 20 s on starved cores, 6 of 5,703 exports broke off.

**Cause.** In all six, log group 1 was in an election. The node had sent the rows of group 0, and asked each replica of group 1 once. A 503 makes a client retry, but a response that has started can only be cut off.
Streamed searches had the same mistake between their pages. The failed CI run left no log of its nodes, so only its symptom shows that it had this cause.

**Fix.** Once the response has started, the node itself retries a group or page for up to 30 s. Opening all groups first, as the reports do, was not tried: the later parts of a large export would be idle until their connections close.

**Cost.** If a group stays down, such a list is cut off 30 s later.

**Failed attempt.** The first version went on after its client had disconnected, so four abandoned exports blocked a small node's other lists for 24 s.

The second read from the connection to detect that, which cut off a half-closed client and broke a pipelined call. Now a list that waits does not count towards the limit, so nothing need be detected.

It first stopped counting only after a failed attempt, which takes about 10 s if the group is paused. Now another call takes its place once it has waited 1 s. Giving up the place for every wait was rejected: each list would compete again for each page that it already holds.

**Tests.** `ListsDuringElectionsTest`. Both of its tests fail without the fix. `ListRetriesTest` covers a half-closed client and the limit. In a second run with repeated exports, none of 3,284 broke off.
