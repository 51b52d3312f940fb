# Refused actions and pages of the history are not audited

**Found by** the model-written reports `incident` and `leads`.

**Symptom.** 6 of 7 kinds of refusal left no audit entry. A viewer read the whole history through `/v1/history/replica/page` without one.

**Cause.** The entry is a part of the submitted command, and most refusals come before that. Exports were recorded for one path of the history only.

**Fix.** `RefusalAudit` handles each 4xx of an authenticated action that has submitted nothing, with the command `Refuse`. Forbidden actions share the limit of exports, so a
viewer cannot push other entries out. The history's endpoints record an export where they read it.

**Cost.** A new command in the metadata log. A refusal and a page of the history each wait for one commit of the metadata group, and a page gets 503 without that group.

**Tests.** `AuditedCallsTest`, `AdminRecordsTest`.
