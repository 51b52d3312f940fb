# `accept-loss` revived or duplicated a stream that had moved

- **Found by** the model-written tester `operator`, in a second pass.
- **Symptom:** a restored group had lost the move of a stream back to it. It served its copy from before the stream had left, so a forgery was back under a `done` repair, and a cancelled effect ran.
  A group that had lost a move away still showed the stream's records, so plans counted them twice.
- **Cause:** only the commands of the handover hid or replaced a stream, and those were lost. Following the layout handled a lost split, but no lost move.
- **Fix:** following the layout hides each stream that the group no longer holds. A stream that it holds again starts empty, under a new stream id. A repair no longer waits for a stream that has left.
- **Cost:** `FollowLayout` has a flag, so that the logs of earlier releases replay as they did.
- **Tests:** `LossTest.lostMoveRevivesNoEarlierCopyOfTheStream`, `lostMoveHidesTheRecordsInItsSource`.
