# A run on an extrapolated number crashed its service

**Found by** a model-run tester, on real processes. `d92a9e8a` had reopened [an earlier bug](rerun-on-guessed-absence.md), and no release has that commit.

**Symptom.** A callee granted `min(requested, 20)` seats, and its caller created a ticket for each. After requests for 1 to 6 seats, the executor guessed that the reply to 2,000,000,000 is 2,000,000,000.
A mere plan ended the live process three times with an `OutOfMemoryError`, and was then refused.

**Cause.** `ReplyShift` extrapolated without a bound. Validation protects the result, but not the process that runs the handler.
`ShiftedPuts` had the same defect: if one link had raised a forged total of -2,000,000,000 to 0, the fold added that difference to the corrected total, and the next link ran on it.

**Fix.** Both ask a `GuessRange`. A guess is at most twice as far from 0 as a real value of its sign, and is 0 only if the real values include or surround 0.
Real values are the puts of that field, or that integer in the replies that the run has had from that handler. Beyond the range, the handler gets the last real value, as it did before the shifts.

| option | why not |
|---|---|
| Guess only after confirmed shifts | Five shifts were confirmed here. |
| No shift in a task that is repeated after a crash | It leaves one crash. |
| Stay strictly between the real values | A total that grows beyond its recorded values would take a round trip per link. Not measured. |

**Cost.** Such a total takes a round for each doubling. `ChainCostTest` keeps its bounds.

**What is left.** A guess can still be a number that no history has. A handler whose memory grows exponentially with it, or that fails only between two real values, can still end its process, at most three times.
The real values include the forged history's, and a handler's replies on all keys.

**Test.** `GuessedNumberTest` records what every run sees, for new calls, recorded calls and puts. Its five cases fail without the bound.
`guessesNoReplyThatTheCalleeCannotGive` is expected to fail.
