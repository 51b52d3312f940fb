# After a rollback, a copied object lost its unknown member

**Found by** a model-written test of the clients, on real processes.

**Symptom.** A handler copied an object to another field, or passed it to an operation, and deleted the first. Or it changed one of two equal objects in a list.
Each got 200, and the member that only the later version has read as 0 afterwards.

**Cause.** The check for an object that disappears while another of its class is constructed looked at one write, and took equal objects for one.

**Fix.** It counts objects, and covers all writes, arguments and deletions of a step. A `set` of the field that the step has deleted stays the documented way to drop members.
The first version let any copy after a deletion pass, and a second test of the fix lost a member that way.
A refusal in a later step could not help, since the earlier one is committed.

**Cost.** Only calls that have read an unknown member do more work.

**Tests.** `DeploymentTest.refusesToMoveACopyWithoutItsUnknownMember` and `refusesToCopyOneOfTwoEqualObjectsWithoutItsUnknownMember`.

**A regression.** The first version checked all earlier writes at each one, so a step with 8,000 took 35 s instead of 0.4 s. The counts are now incremental.
