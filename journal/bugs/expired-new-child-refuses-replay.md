# An expired new child refused a later replay

**Found by** the simulator, with seed 35320218 on `76ec455c`.

**Symptom.** A replay was refused as past the retention, although its selector was covered.

**Cause.** Each replay loads the replacements of aborted children. A revision outlasts the records of its time, so the engine compared what the replacement had read with the oldest retained value of the field. It saw a difference, and had to change an expired step.

**Fix.** A step of an earlier replay that precedes the covered history is not checked. No repair can change a value back there. This costs nothing.

**Test.** `ReplayPredictionTest.expiredNewChildOfAnEarlierReplaySeesNoDifference`.
