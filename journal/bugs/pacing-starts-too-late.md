# Pacing misses a short repair, and the start of a sweep (open)

- **Found by** the model-written report `journal`.
- **Symptom:** In the controller's model, work at full speed costs clients 60% of their throughput. They keep 41% in a repair of 400 ms, and 40% in the first 400 ms of a sweep.
- **Cause:** The controller starts at full speed, and the measured loss reaches it with a delay.
- **Fix:** Not attempted. A slow start would lengthen every repair, also on idle machines, and needs benchmarks.
- **Test:** `ThroughputControllerTest.keepsMostOfTheThroughputInAShortRepair` and `keepsMostOfTheThroughputWhenACostlySweepFollowsACheapTrace`, expected to fail.
