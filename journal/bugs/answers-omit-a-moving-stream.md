# Answers omit a stream that is moving

**Found by** the model-written report `growth`.

**How it showed.** A repair with `service`, created during the handover of a move, marked 13 of 20 forgeries and said `done`. A worklist omitted 7 of 20
effects, and stayed cached. A paged search returned 10 of 30 rows if the stream moved between two pages. After a move, a key's history dated its compensations at the copy.

**Cause.** The source group hides a stream at its seal, and the target shows it when it has the last page. No call that combined groups compared their layouts.
A cursor held offsets, and a compensation's time came from its offset, but a copy has new offsets.

**Fix.** The combining node sends its layout version with each call. A group's leader compares it with its own before and after it reads, and refuses on a
difference. The node reads no part until all groups have accepted, retries for 3 s, and then responds with 503. A cursor has the layout version, and gets
409 `stale_cursor` after a change. A closure saves the time of its cutover, which dates its compensations.

**Cost.** Such calls wait during a handover, and a stream of rows breaks off if the layout changes meanwhile. A node whose own replica has an older layout refuses them.
`Closure` has a new component in schema version 5. The compensations of closures that an earlier release saved are still dated by their offsets.

**Test.** `AdminCallsDuringMovesTest`.
