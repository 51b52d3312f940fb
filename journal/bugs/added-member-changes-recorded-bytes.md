# An added member changed what a replay compares

**Found by** a model-run tester of the clients, on real processes.

| symptom | cause | fix |
|---|---|---|
| A replay corrects a payout, and it is released. A deployment adds a null member to the payload. A second replay then removes the credit, and asks for the payout again. | `RecordedEncodings` knew the original's bytes, but not those of an earlier replay. | A task has the sends and emits of the call's last replay. One that has only gained members keeps those bytes. |
| A request without an idempotency key stops as `not_reproducible` if its call's input has a 0, and gains a null member. | Its record has the digest of the whole input, and the comparison removed all default members, also the old ones. | It tries up to 512 sets of those members, smallest first (`Digests.matchesWithoutAddedMembers`). |

| option | why not |
|---|---|
| Compare with the last replay without all default members, as with the original | That run saw other values, so a map that gains an entry of 0 is a real change. A gained member must be one that the original's sends or emits have gained too. |
| Also accept any gained null | We did that at first. A model-run tester then lost the null entry of a patch in a second replay, without any deployment. |
| Record the digest without default members for all calls | It scans each input of each live call, and does not help the existing records. |

**Cost.** A second replay's task carries those payloads.

**Tests.** `AddedMemberReplayTest` fails without either fix. `ReplayedHandlersTest` has the maps.

## What is left

A payload gets new bytes if it gains a member and its original had no such send or emit, or if a revert lies between the two replays. The worklist then shows both payloads.
An exact comparison would parse the earlier bytes with the present type, which only `runtime` knows. `sendThatTheOriginalLacksKeepsTheBytesOfTheLastReplayAfterItHasGainedAMember` is expected to fail.
