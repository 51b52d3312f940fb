# A revert runs an expired step again on a later value, and never ends

**Found by** the simulator: seed 843011801 on a363b323, with `--all-repairs --causes`. Repair 4, a revert, did not converge (P3). **Open.**

**How it showed.** The engine of one log group evaluated a single call without end, and sent no further task. The status stayed `tracing`.

**Cause.** The retention is 4.9 s. A command reads `b` and `c`, applies an operation to `a`, emits, sleeps for 7.8 s, and reads `c` again. The revert changes that last read, so the handler runs again.
Its first step precedes `coveredFromMillis` by 2.7 s, and its record has expired since the engine loaded it. `RetentionCheck` gets only removed and restored requests, so this one causes no refusal.

1. The first step had found `c` absent, yet `KeyFields.getRecordedValue` gives 46, which a put wrote 0.7 s later. It takes the version of a `get` only from a step's first op.
   `getFieldBefore` then takes the value before the next retained write, and that put has expired too.
2. So the rerun's first step has another operand than the original's. Both steps are valid: the original as unchanged, and the rerun because it has seen 46.
3. Each evaluation places the original's first step, finds the second different, and places the rerun's. That starts a fold, which makes the call a suspect again.

**Risk.** The rerun is wrong, not only repeated. By the code, a call on which the engine settles could commit such a step. No run has shown that.

**Fix.** Not attempted. Breaking only the loop would commit the wrong step. A request should not run again if a step with a read precedes `coveredFromMillis`: it should stop as `record_incomplete`, or refuse the repair.

**Test.** None. The seed repeats only on a363b323. A scripted replay of such a command was right with sleeps of up to 5.6 s at a retention of 5 s, and refused from 5.8 s.
Holding its task results for 1.5 or 3 s did not reproduce the bug either. Why the seed's records expire after the engine has loaded them was not examined.
