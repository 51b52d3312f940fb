# A replay removed the consequence of a moved emit, because its call had another emit twice

**Found by** the simulator: seed 842060266 on ec03a113, with `--all-repairs --causes --scale zones`.

**How it showed.** Two calls of a request on one key each emitted an equal transfer, and a payout of their own. A replay moved the first call's payout to the second call, still before its consequence.
The effect was `unchanged`, but the consequence was removed as `cause_changed`, and its writes were lost.

**Cause.** An effect keeps its consequences only if its call announces its id. `EmitAnnouncer` omits the id if another call has an equal effect, since it does not know their ranks.
It decided that for the whole call, so the equal transfers also hid the id of the payout.

**Fix.** It decides for each emit id (`DuplicateEmits.hasSeveralEmitters`). No format changes.

**Test.** `EqualEffectsTest.replayKeepsTheConsequenceOfAMovedEmitWhoseCallHasAnotherRepeatedEmit` finds no credit without the fix. The seed passes on ec03a113 with this change alone.
