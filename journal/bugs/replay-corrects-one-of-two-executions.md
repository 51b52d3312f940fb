# After `accept-loss`, a replay corrected only one of a child's two runs

**Found by** a model-written test. A child ran again after its group had lost it, so another group had its call twice. A replay was `done`, and left a forged 1,000 in a balance.

**Cause.** The engine has one execution per request, path and key. It took the second record for the call that it had loaded from the first.

**Fix.** The request [stops](callee-that-ran-twice-defeats-replay.md), and both runs are removed. If the second run is recorded only after the engine has loaded the first, the replay is refused, and can be planned again.
The refusal came first and was unconditional, so it also hid the stop.

**Test.** `LostReplayTest.replayCorrectsBothCallsOfAChildThatRanAgain`.

**Cost.** None.
