# A resumed callee got its input in another order

- **Found by** a model-written test of the clients. A callee paid one seller of a set in each step. A graceful deployment that added a member to the sellers interrupted it halfway.
- **Cause.** The resumed caller encodes the input again, and the new member changes the order of the set. The shard accepted that input as equal, but then repeated the recorded steps with it.
- **Fix.** If the inputs differ in more than their default members, the callee gets the new input in the order of its first record.
- **An attempt that failed.** It first got the whole recorded input, which [lacks the added members](resumed-callee-loses-added-member.md).
- **Cost.** With tracking off, a resumable callee with several steps now records its input too.
- **Test.** `ResumptionTest.calleeResumesWithItsFirstOrderIfAnAddedMemberHasReorderedASet`.
