# After `accept-loss`, restored child requests blocked their route

- **Found by** the model-written report `leads`.
- **Symptom:** a restored log had 600 pending children that had run since. They stayed pending, and 512 of them blocked every later child.
- **Cause:** the receiver dropped a delivery below its sender's watermark without a reply, since only a late duplicate could be one.
- **Fix:** the receiver replies, and the sender completes the child if it was due before an accepted loss. The child does not run again, and counts as successful.
- **Rejected:** always completing it. After a split, a late delivery to the key's former owner is below that route's watermark, although the child has yet to run.
- **Cost:** one more kind of reply.
- **Test:** `LossTest.childWhoseCompletionIsLostEndsWithoutRunningAgain`.
