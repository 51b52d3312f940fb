# An export by `group` repeated rows, and invented a stop reason

**Found by** a model-run tester, on real processes.

**Symptom.** With two groups, each part of `undone` and `exposed` was the whole list. Group 0's `stopped` had the other group's requests, as `record_incomplete`. A named operator got 403 for any `group`.

**Cause.** Five lists ignored `group`, since a row needs the parts of several groups. `stopped` does too, but was completed from one. `AccessControl` took `group` as the mark of a call between nodes.

**Fix.** Group 0 exports those six lists whole, and the other groups nothing. Dividing the rows by a hash would make every export compute the whole list. Lists, `/v1/status` and `/v1/throughput` accept `group` with any token.

On searches, `explain` and checkpoints, `group` still selected the call between nodes, with an undocumented response. A first fix only wrote that into `openapi.yaml`, which withdrew the release's promise.
Now a node's call is told by its layout header, or by an internal path. A client's search has the rows of that group, in pages, JSON Lines or CSV, and its export is audited. `explain` has the whole chain, since an empty one would mislead.

**Cost.** A checkpoint of one group is audited like any change, so it needs the coordinator, also with the root token.

**Tests.** `ListExportsTest`, `AuditedCallsTest`.
