# The fence waits for all operations of a hot field

**Found by** the model-written report `exact`.

**How it showed.** A field had 500,000 operations after a forged one, and tainted requests kept applying more. The repair held the commands of all services for 6 to 7 s at a time.

**Cause.** When a request joined whose operation the feed already had, the tracer sent the whole list again, and the shard evaluated it from the base. That happened in
every round, so no round became short.

**Fix.** At the first such request, the tracer has the shard evaluate the list up to shortly before it, and keeps the result (`EvaluatedPrefix`). Later compensations start there.

**Cost.** One further evaluation of the list, during which the tracer does nothing else. A request that joins with an operation inside the prefix causes another.

**Test.** `TracerTest.lateMembersOfAHotFieldResendOnlyItsLastOperations`.
