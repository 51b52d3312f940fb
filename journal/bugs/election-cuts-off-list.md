# An election cut off a list that had started

**Found by** CI: `RepairFaultsTest.blockedRepairNamesWhatItWaitsForAndResumes` failed once, while it read `GET /v1/history`.

**Symptom.** The export ended without its last chunk, although all nodes ran. 32 runs of that test passed. With its export repeated for 20 s on starved cores, 6 of 5,703 exports broke off.

**Cause.** In all six, log group 1 was in an election. The node had sent the rows of group 0, and asked each replica of group 1 once. A 503 makes a client retry, but a response that has started can only be cut off.
Streamed searches had the same mistake between their pages. The failed CI run left no log of its nodes, so only its symptom shows that it had this cause.

**Fix.** Once the response has started, the node itself retries a group or page for up to 30 s. Opening all groups first, as the reports do, was not tried: the later parts of a large export would be idle until their connections close.

**Cost.** If a group stays down, such a list is cut off 30 s later, and counts towards the node's limit of lists until then.

**Failed attempt.** The first version went on after its client had disconnected, so four abandoned exports blocked a small node's other lists for 24 s.

**Remains.** The check for a disconnect reads from the connection. While a list waits, a half-closed client is therefore cut off, and a pipelined call gets 400.
It runs only between attempts, so with a paused group an abandoned list keeps its slot for about 10 s, as it did before. Neither has a test or an attempted fix.

**Tests.** `ListsDuringElectionsTest`. Both of its tests fail without the fix. `ListRetriesTest` covers a disconnected client. In a second run with repeated exports, none of 3,284 broke off.
