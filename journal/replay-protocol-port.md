# Porting the replay's protocol

[A replay as a repair](replay-protocol.md) has the design of `507e7431`. This file has what the port changed. It is model-written, and nothing in it was timed.

**Merging.** Conflicts became few when the imports were removed from all three versions, and the hunks about speed from `507e7431`'s, before `git merge-file`.
Left for the work on speed: `abandonAttemptIfTimedOut`, dormant streams, encoded member batches, fetches by key, `findPlanTracer` and `Tracer.getProgress`.

| problem | decision | not chosen |
|---|---|---|
| The confirmation of compensations depends on counts of several groups. | Groups report findings, the coordinator sums them, and `Confirmation.countCases` is the only rule. | One counter and flag per confirmation, as in `507e7431`. No group can decide that one. |
| A shard that is down reports no findings. | Its held work is in its stream's summary. If it has work in the repair, and anything is held or changed, the confirmation is required. | Waiting for it would block every removal after a replay. |
| A repair must start no live child. | A table of held children, keyed like the sender. Memory has only keys and handlers, for the counts. | An outbox entry without a due time would stay on the source of a split, where the engine does not find its release, and would hold back the watermarks. |
| A lost response of a release must not change its result. | The request names the epoch and the keys of its list. The shard confirms that none of them is held, or that the list is outdated. | A count of the released children is 0 in a repetition. |
| The apply that releases held work can follow the run's setup. | The flag travels with the commit decision. After an accepted loss it is false, so the work stays held. | The run's directive would need three more carriers. |
| An ended repair keeps only 100 ids of its selector, so a revert could restore what another repair had marked. | The coordinator sends the reverted repairs, and each group takes the selectors from its closures. | |
| The earlier resubmission has run honest requests again under new ids. | Such a repair cannot be resubmitted or reverted. | |
| A group loses a committed replay. The surviving revisions are an arbitrary part of its result. | It removes the members, and the status warns that derived values may remain. | Refusing to resume leaves the operator no better state to choose. A rerun on a prefix of the history would contradict the other groups. |
| A clearance's joint run can reach into a corrected history. | The next clearance uses the engine, once. | Keeping the engine for all later ones would slow each clearance after a replay. |

**A wrong assumption.** A released child carries its sent id in `Rerun`, which the old resubmission had defined. Five checks of `rerun() != null` then took it for a
resubmitted request, and stopped it at its second step. The simulator's seed 23 showed that at once.
