# After `accept-loss`, an effect that a replay had cancelled was executed

**Found by** a model-written test. A group lost a replay that another group still had, and paid a forged 1,000,000 while that replay was `done`.

**Cause.** The resumed group removes only the members, and then ran its effects. Those of rerun requests were pending again until the `reapply`.

**Fix.** A group with a lost replay sends its shards a policy that holds effects. A `reapply` can be refused for good, so `release-effects` also ends the hold.

**Test.** `LostReplayTest.effectsWaitForTheReapplicationOrARelease`.

**Cost.** All effects of that group wait for the `reapply`, which may wait for a confirmation.
