# A worklist with open effects expires with the retention

**Found by** the model that fixed the worklist of an expired repair, by reading.

**Symptom.** Once the records of a repair have expired, its worklist is 410, whether or not a person has signed off its effects. Nothing announced that.

**Cause.** The worklist is computed from the history. Only the sign-offs are stored apart from it.

**Fix.** Before a range of the history expires, the group's leader copies the records of worklists into the replicated state. When a later closure expires, the copies note which requests it has undone.
Keeping the history instead would let one forgotten effect fill the disks.

**Cost.** Up to 16 MiB of heap and of each checkpoint per log group, with payloads that outlast the retention. A group knows no sign-offs, so beyond that it drops the oldest records, also open ones, and
their worklist says that it is incomplete. After a first repair, records expire 1 s later. One new command, and one component each in `Expire` and `GroupSnapshot`.

**Tests.** `LateWithheldEffectTest.openEffectOutlastsTheRetention`, `RetainedWorklistsTest`.
