# The admin client returns an incomplete list without rows as a complete one

- **Found by** a model-written test of the clients, on real processes. After a shard's crash, `getList` returned no exposed queries and no error, although the response had `Untaint-Incomplete`.
- **Cause.** `getList`, `forEachLine` and `openList` drop the headers, and without a row there is no `list_incomplete`.
- **Fix.** They throw, and `getPartialList` returns the rows of such a list. A first fix, `3bad558f`, lacked that method and was reverted: a worklist stays incomplete after an accepted loss.
- **Test.** `EmptyIncompleteListTest`.
