# SIGTERM during a sweep failed requests on untainted keys

- **Found by** a model-run tester, who stopped an owner at `done` of a removal that changed 4.5 million fields of its shard.
- **Symptom.** The handover took under a second. The new owner served no key until it had the whole feed again, and over 100 commands got 503.
- **Cause.** A handover waited only for calls. A standby has no feed, and cannot tell without one which keys are tainted.
- **Fix.** Each handover waits from a repair's fence to the end of its work on the shard. For a stop, that work runs without the coordinator's work share.
  The wait ends if the work has not advanced for 5 s, since a blocked repair may need this very deployment. A stop waits for at most 35 s.
- **Not chosen:** staging each feed on the standby too. It would double what leaders send and what processes hold in every repair, for a stop that can wait.
- **Cost.** A stop, a drain or a move for balance takes longer during a repair. In the tester's case it took 27 s on four shared cores, and the slowest command 0.9 s.
- **Left.** A crash in mid-sweep, or a stop whose sweep needs over 35 s, still makes the new owner load the feed first. A drain has no such limit.
  So does any handover whose sweep stalls for 5 s, also if it only lacks CPU time. That probably ended a stop after 18 s at a load average near 100, and 406 commands failed.
  A stop also ends after 5 s without a lease, or 3 s without a response of any successor. The run left no logs that tell these apart.
- **Test.** `StandbyTest.stopFinishesTheWorkOfARepairFirst`.
