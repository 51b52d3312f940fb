# A command without its root record matches any handler

**Found by** the model-written report `journal`, in the documented exceptions.

**How it showed.** After a crash that lost a command's root record, a selector with another `service` or `handler` marked the command, with a warning.

**Cause.** Only the root record names the handler, and the resolver marked every command without one, so that no forgery escapes.

**Fix.** No write, send or emit is recorded before the root's first record is durable. So a crash leaves only reads of such a command, which was never acknowledged, and
the resolver now leaves it out. For the same reason the bug could not undo a write: it only made a report wrong.

**What remains.** An accepted loss can take the root record of a command that has written in another group. Nothing is left that names its handler, so it stays marked, with the warning.

**Cost.** One more call to each group, only if a match has no root record.

**Test.** `MissingRootCallTest`.
