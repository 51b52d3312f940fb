# `explain` ended without a cause, or named the request itself

**Found by** model-run testers, on real processes. The last two rows are from the simulator's random runs, after the others were fixed.

| how it showed | cause | fix | test |
|---|---|---|---|
| The difference was in a call that an earlier replay had added. | Only the original's keys were searched. | If those have no source, all revisions are read. | `ReplayExplanationTest` |
| A revert's chain ended at a `getAll`, or at a read after the request's own add. | The search looked for a writer of the field `""`, or found the request itself. | It takes the last other request that changes a write before the read, in any execution. | the same |
| A reader of a write that a replay had added was its own cause, also in `requests`. | No dirty value carries that source: the store lacked the write until the compensation. | A removal takes the last changed write before the read. | `ListCompletenessTest` |
| A request that a resubmit left removed had no cause: 27 of 30 broken chains in 100 seeds. | The resubmit changes nothing that it reads. | The chain continues in the repair that had removed it. | `ReplayExplanationTest` |
| The recorded difference was an input, a reply or a field that differs only from the original. | The engine keeps one difference for each call. | The report compares the call's observations with its previous replay. | `ReplayReportsTest`, on random runs |

**Cost.** A link whose original keys have no source reads all revisions of the repair. A removal looks at 256 accesses before the read, and then names the field's first changed write.

**Left.** `requests` of a removal that an earlier release has committed keeps the wrong cause, although `explain` finds the right one.
