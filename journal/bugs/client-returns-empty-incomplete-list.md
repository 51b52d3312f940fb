# The admin client returns an incomplete list without rows as a complete one

- **Found by** a model-written test of the clients, on real processes. After a shard's crash, `getList` returned no exposed queries and no error, although the response had `Untaint-Incomplete`.
- **Cause.** `getList`, `forEachLine` and `openList` drop the headers, and without a row there is no `list_incomplete`.
- **Fix.** They throw. That breaks programs that read such lists, which now have to ask for one with `openListResponse`.
- **Test.** `EmptyIncompleteListTest`.
