# Valid admin calls got 400 during `add-group`

**Found by** a model-written test on real processes.

**Symptom.** They failed with "group must be below 1".

**Cause.** A node checked the parameter `group` against its own layout, which can lag behind the caller's.

**Fix.** A group that is in the node's cluster file, but not yet in its layout, gets 503.

**Cost.** A client retries a call on a group that is only in the file until its timeout. A node whose file lacks the group still responds with 400.

**Test.** `AddedNodesTest.callOnAGroupThatIsNotYetInTheLayoutIsRetryable`.
