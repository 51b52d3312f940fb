# After `accept-loss`, an effect that a replay had cancelled was executed

**Found by** a model-written test. A group lost a replay that another group still had, and paid a forged 1,000,000 while that replay was `done`.

**Cause.** The resumed group removes only the members, and then ran its effects. Those of rerun requests were pending again until the `reapply`.

**Fix.** While any group has a lost replay, the policy holds all effects, and the group resumes only once every shard has that policy.
The first fix held only the resumed group's effects. A second model-written test then paid the forged amount through a call to another group, and after a move of the stream.
 A `reapply` can be refused for good, so `release-effects` also ends the hold.

**Test.** `LostReplayTest.effectsWaitForTheReapplicationOrARelease` and `groupResumesOnlyOnceEveryShardHoldsItsEffects`.

**Cost.** All effects wait for the `reapply`, which may wait for a confirmation. Another group that is down delays the resumption.
