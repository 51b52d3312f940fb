# An export by `group` repeated rows, and invented a stop reason

**Found by** a model-run tester, on real processes.

**Symptom.** With two groups, each part of `undone` and `exposed` was the whole list. Group 0's `stopped` had the other group's requests, as `record_incomplete`. A named operator got 403 for any `group`.

**Cause.** Five lists ignored `group`, since a row needs the parts of several groups. `stopped` does too, but was completed from one. `AccessControl` took `group` as the mark of a call between nodes.

**Fix.** Group 0 exports those six lists whole, and the other groups nothing. Dividing the rows by a hash would make every export compute the whole list. Lists, `/v1/status` and `/v1/throughput` accept `group` with any token.
On searches, `explain` and checkpoints it returns or does a node's part, so `openapi.yaml` now says that it needs the root token there.

**Tests.** `ListExportsTest`.
