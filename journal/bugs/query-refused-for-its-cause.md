# A query with an altered cause got 400

**Found by** a model-run tester. The manual says that a query ignores `Untaint-Cause`.

**Cause.** `ShardAdapter` verified the token before it knew the kind of the handler.

**Fix.** It does not read the token of a query.

**Test.** `TopicTest.replayFollowsTheTopic`.
