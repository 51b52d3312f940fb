# The admin client returns an incomplete list without rows as a complete one

- **Found by** a model-written test of the clients, on real processes. After a shard's crash, `getList` returned no exposed queries and no error, although the response had `Untaint-Incomplete`.
- **Cause.** `getList`, `forEachLine` and `openList` drop the headers, and without a row there is no `list_incomplete`.
- **Not fixed.** `3bad558f` threw an exception, and was reverted: `AcceptLossTest` reads a worklist that a loss has left incomplete. Such callers first need a method that returns those rows. `openListResponse` has the headers.
- **Test.** `EmptyIncompleteListTest` is expected to fail.
