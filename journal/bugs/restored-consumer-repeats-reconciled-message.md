# A restored cluster repeated a consumer's effects for a message with a reconciler

**Found by** a model, from reading, and then shown by a test.

**Symptom.** The original emitted a message after the backup. A consumer brought it to the restored cluster, and that command's effect was not in `backup duplicates`, although the original may have consumed the message too.

**Cause.** Such a token gets 409 unless its type has a reconciler. `Fork` took every accepted cause that the backup lacks for the restored cluster's own.
The causes of the backup's effects were already covered, since a consequence keeps a cause with a reconciler.

**Fix.** A cause with a reconciler also counts as the original's if its effect's id lacks the query bit. Until after the release, all of the restored cluster's effect ids have that bit.

**What is left,** by the code. If the original is itself a restored cluster within 10 s of its own release, or before that, its ids have the bit too.

**Tests.** `RestoreForkTest.messagesOfTheBackupKeepTheirCausesAndLaterOnesAreUndone` and `ForkTest.consequenceOfAReconciledEffectHasADuplicateIfTheOriginalCouldEmitIt`.
