# A resumed callee got its input in another order

- **Found by** a model-written test of the clients. A callee paid one seller of a set in each step. A graceful deployment that added a member to the sellers interrupted it halfway.
- **Cause.** The resumed caller encodes the input again, and the new member changes the order of the set. The shard accepted that input as equal, but then repeated the recorded steps with it.
- **Fix.** If the inputs differ in more than their default members, the callee gets that of its first record. An input in the same order stays, so an added empty list does not become null. In a reordered input, it does.
- **Cost.** With tracking off, a resumable callee with several steps now records its input too.
- **Test.** `ResumptionTest.calleeResumesWithItsFirstInputIfAnAddedMemberHasReorderedASet`.
