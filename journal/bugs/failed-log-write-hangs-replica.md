# A failed write could hang a log replica for good

- **Found by** `FaultyDisksTest.randomFaultsLoseNothing`, on busy cores. A model took a thread dump.
- **Symptom:** After an I/O error on a leader's disk, the replica never restarted, and closing it never returned.
- **Cause:** After a failed write, the log writer of Ratis closes the log itself. It holds the log's lock while it joins the cache eviction thread, which may wait for that lock.
  The code knew that deadlock, but interrupted only its own closing thread, which here merely waited for the lock.
- **Fix:** From a session's first failure until its end, a watchdog interrupts whichever thread [stays in that join](watchdog-interrupts-other-replica.md). It is a thread of its own, since the supervisor may wait for the lock too.
- **Cost:** One short-lived thread per restart of a replica. The deadlock delays that restart by up to 5 s.
- **Test:** `RatisShutdownTest`, whose new case closes the log on another thread.
