# An unrelated repair swapped a changed emit and a held one

**Found by** a random run of the simulator, against the oracle.

**Symptom.** A call emitted two payloads, of which the first was `changed` and the second `held`. After a rerun of that call, a repair of another request on the key exchanged them.

**Cause.** A held emit that its call repeated kept its entry, with the earlier repair's index, and so sorted before the call's other emits.

**Fix.** It gets a new entry with its old id. The old entry is deleted afterwards, and a pairing that a crash interrupts recognizes it by that id.

**Cost.** Two unlisted pairings for each repeated held emit.

**Test.** `EffectPairingTest.heldEmitThatItsCallRepeatsTakesItsNewOrder`.
