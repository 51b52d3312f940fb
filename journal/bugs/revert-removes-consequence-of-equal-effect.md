# A revert removed the credit of an unchanged payout

**Found by** a model-run tester of the clients, on real processes, in 3 of 10 random rounds.

**Symptom.** A replay makes a sale call `pay` a second time, with an equal payload on the same key. Its revert removed the first payout's consequence as `cause_changed`, and no worklist had a row.

**Cause.** Both emits have one emit id, which the dropped call announced as lost. An effect keeps its consequences only if its own call announces it, and an unchanged call announced nothing.

**Fix.** A call whose emit has no original has the call that recorded an equal one evaluated. That one announces its unchanged emit once any call has announced the id.
Announcing all unchanged emits was rejected: it costs a broadcast for each emit of each rerun request.

**Cost.** One more evaluation and broadcast for such a pair of calls.

**Test.** `EqualEffectsTest`. The oracle lets a consequence stop if its request has had several equal emits, so the random runs cannot find this.

## What is left

A model tester found this on real processes. Two calls of a request on one key make equal emits, and a replay adds a third. Its revert removes both consequences, although no repair stands.
They are listed as `cause_changed` and `missing_consequence`. By reading, `EmitAnnouncer` omits the effect ids of an emit with several emitters, so one dropped emit revokes all. No fix was attempted.

`EqualEffectsTest.revertKeepsTheConsequencesOfTwoUnchangedCalls` is expected to fail.
