# After `accept-loss`, a replay corrected only one of a child's two runs

**Found by** a model-written test. A child ran again after its group had lost it, so another group had its call twice. A replay was `done`, and left a forged 1,000 in a balance.

**Cause.** The engine has one execution per request, path and key. It took the second record for the call that it had loaded from the first.

**Fix.** Partly. The replay is now refused, as it already was when the engine read both records at once. A removal by the tracer undoes both.
Still open: the request should stop, or each execution have an address of its own. Until then no replay reaches such a call, nor a removal that needs the engine.

**Test.** `LostReplayTest.replayNeverCorrectsOnlyOneCallOfAChildThatRanAgain`, and the expected failure `replayCorrectsBothCallsOfAChildThatRanAgain`.

**Cost.** None.
