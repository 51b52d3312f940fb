# A client could predict `random()`

**Found by** the model-written report `journal`. The seed was a hash of the request id, which every response shows. In `bc612d4` it was not.

**Cause.** A resumed handler must get the same numbers, and deriving the seed needed no record.

**Fix.** The runtime draws each seed from `SecureRandom`, and a resumable call has it in its first record. A record without one uses the derived seed, so unfinished requests of `346f68fe` resume.
A cluster-wide secret was rejected: it would need distribution, rotation and a place in every backup.

**Cost.** A new flag of a step's details, 8 bytes per resumable call with several steps, and one `SecureRandom` call per call. The generator is still not cryptographic, as its Javadoc always said.

**Tests.** `ResumedRequestsTest.randomnessDoesNotFollowFromTheRequestId`, `ResumptionTest.repeatedStepGetsItsRecordedValuesTimeIdsAndSeed`.
