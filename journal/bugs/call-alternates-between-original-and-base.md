# A call alternates between its original and its base, and the repair never ends

**Found by** the simulator: seed 841002953 on 52871b0e, with `--all-repairs --causes --leader-changes`. A revert did not converge (P3).

**How it showed.** The engine evaluated one root call and two of its callees millions of times, and sent revisions until the run's limit.

**Cause.** The root's first reply decides which callee it calls next, and an earlier replay had changed that choice. While the first callee had not reported, both the original and the base were valid.
The original's second callee gave another reply, so the root chose the base, which retracted that callee. Without its report the original was valid again. The first callee never reported during that loop.

**Fix.** While a reply is unchecked, the base is not chosen if it makes other calls after it than the original's valid steps (`StepWalk.awaitsReplyBeforeBranch`). The call then waits for that reply.

**Not examined.** The same alternation with a rerun in place of the base, or with an uncertain value in place of the reply.

**Test.** `InvalidCallTest.doesNotAlternateBetweenOriginalAndBaseWhileItAwaitsACallee`: without the fix, 47 calls of the engine end at their limit of work. The seed passes on 52871b0e with this change alone.
