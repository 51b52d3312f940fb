# After a restore, a payment by hand was on no open row

**Found by** a model-run tester, on real processes. It was a regression of [the fix for lost releases](lost-release-reported-as-cancelled.md).

**Symptom.** A held transfer was paid by hand and signed off before the backup. The restored cluster removed its request, and listed its id as `unknown`.
The bank had no such id, so the operator signed `--not-executed`. Both rows were then closed, and nobody reversed the payment.

**Cause.** The later worklist had taken the signed row over. Its outcome cancels the effect, but applied only to rows that were listed with an unknown outcome.

**Fix.** `--not-executed` gives each row that a later worklist has taken over the event `cancelled`, so a signed one opens, as it does without a restore.
The shard cannot skip signed emits instead, since only the metadata group has the sign-offs.

**Test.** `HeldWorklistTest.signedRowOfABackupReopensWhenItsEffectIsFoundNotExecuted`.
