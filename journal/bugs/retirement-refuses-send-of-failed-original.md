# A replay removed a request whose failed step had sent to a service just after its retirement

**Found by** the simulator: seed 842050805 on ec03a113, with `--all-repairs --causes --scale membership`. Its resumption check reported that a step had not run as its program says.

**How it showed.** A shard learns of a retirement with a delay. In that time, a step sent a child to the service, and then failed by itself. The oracle could not reproduce that step, which was a false alarm.
The product had the same mistake: in a scenario, a replay removed such a request and its writes instead of running it again.

**Cause.** A run on the record took a send after the retirement's time as accepted only if the record had it. A failed step records no sends, so the run was refused, and ended with another outcome than the record.

**Fix.** A refused send ends its call with `INVALID_REQUEST`, even if the handler catches the exception. So `OriginalRun` refuses no send of a call with another recorded outcome. The oracle's `HandlerRun` does likewise, in a commit of its own.

**Test.** `RetirementTest.replayReproducesAFailedStepWhoseSendWasAcceptedAfterTheRetirement` lacks the rerun's write without the product's change, and violates P1 and P4 without the oracle's.

**What is left.** A step that was refused just after a reinstatement, of which its shard had not learned, is not reproduced either. A replay that changes its reads then stops and lists the request.
`RetirementTest.replayReproducesASendThatWasRefusedAfterTheReinstatement` is expected to fail. The same send during the retirement is reproduced.

A step whose send was accepted just after a retirement, and which then ends with `INVALID_REQUEST` for a reason of its own, is stopped too. By reading, `OriginalRun` refuses that send, so the reply differs.
`RetirementTest.replayReproducesAnInvalidStepWhoseSendWasAcceptedAfterTheRetirement` is expected to fail.

A model tester measured both on real processes, over 30 retirements: of 4,579 requests, 222 stopped for the first reason and 58 for the second. No fix was attempted. The recorded reply could decide whether a send was refused.
