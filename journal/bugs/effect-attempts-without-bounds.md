# Large effects exhausted the heap, and hanging ones delayed all others

- **Found by** the model-written report `stress`, and by model-written tests after public bug reports: 70 effects of 4 MB ended the owner and its standby. 200 hanging effects delayed another type for 179 s.
- **Cause.** All types shared one queue and 64 attempts, whatever their size.
- **Fix.** `WaitingEffects` has a queue, 64 attempts and 8 MiB for each type, and 24 MiB for all.
- **Cost.** Large effects run with less concurrency. Effects of different types no longer start in the order of their due times.
- **Test.** `EffectBoundsTest`.
