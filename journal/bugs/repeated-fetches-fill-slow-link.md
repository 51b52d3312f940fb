# Repeated fetches filled a slow link, and the stop abandoned the standby

- **Found by** a model-run tester, with a link of 5 Mbit/s.
- **Symptom.** A copy of 15 MB had not ended after 90 s. The standby counted as disconnected and moved the log's leadership, and the owner's stop ended after 1.2 s with its shards unserved.
- **Cause.** A fetch was repeated every 500 ms, and each got a page of 1 MiB. The responses to the standby's polls waited behind these duplicates. A stopping owner took a disconnected standby for one that had ended.
- **Fix.** A fetch is repeated only after twice the time of the previous page, and a standby repeats none while its poll is unanswered. A page counts as contact with the group. A stop waits for a disconnected standby too, and asks other processes meanwhile.
- **Rejected.** Exponential backoff would delay each failover that loses a fetch. Smaller pages after a slow one would throttle the copies from a busy leader.
- **Cost.** A stop whose only standby stays cut off takes the full 45 s. After a slow page, a lost fetch is repeated after up to 8 s.
- **Left.** Below about 3 Mbit/s for each running copy, one page takes longer than the 3 s after which a standby is disconnected.
  Acknowledgements wait behind pages too, so at 5 Mbit/s a shard that the copying process owns loses its lease repeatedly. Requests waited up to 6.3 s, and none failed.
- **Tests.** `StandbyTest.standbyOnASlowLinkRequestsEachPageOnce` and `stopWaitsForAStandbyThatIsDisconnected`.
