# A restore invalidated every cause token

**Found by** a model-written test. A message in flight got 400 from the restored cluster, also with the original's `cause.key`.

**Cause.** The signature covers the cluster id, and a restore draws a new one.

**Fix.** `restored_from` in the cluster file names each earlier cluster, with its backup's time and epoch. Their tokens are accepted with at most that epoch, so each repair of the restored cluster can revoke them. The token of a later effect gets 409.

**Test.** `RestoreForkTest.messagesOfTheBackupKeepTheirCausesAndLaterOnesAreUndone` and `CauseTokensTest`.

**Cost.** A new member of the cluster file. A cluster that an earlier release has restored lacks it.
