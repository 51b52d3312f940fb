# A resubmitted child executed an effect in the place of its sibling's

**Found by** the model-written report `incident`.

**Symptom.** Of two children with one key and handler, only the first had emitted. After the resubmission, the effects of both were executed.

**Cause.** A site had the key, the handler and the call path, which is empty for the root of every child.

**Fix.** Each request of a tree has a site, derived from the sends that lead to it, and the sites of its emits include that. The record of a sending
step has the sites of its children.

**Cost.** Two components of `Rerun` (schema version 5).

**Test.** `RepeatedEffectsTest.resubmissionDoesNotGiveAChildTheCancelledEffectOfItsSibling`.
