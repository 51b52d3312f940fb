# A removed member made a repair keep all added members

- **Found by** a model-written test of [an earlier fix](repair-adds-members-to-results.md). A deployment added a member to one class and removed one from another. A repair then gave honest buyers other seats of a set.
- **Cause.** The result keeps the removed member, so no encoding without the added one read back as the same bytes.
- **Fix.** The added members are omitted from the known part of the result, and the unknown ones are copied afterwards. If one of those would be lost, the result stays as it is.
- **Cost.** Such a result is decoded and encoded at least twice more.
- **Tests.** `AddedMembersTest.omitsAnAddedMemberAndKeepsARemovedOneOfAnotherClass` and `keepsAnUnknownMemberOfAClassThatHasGainedAnother`.
