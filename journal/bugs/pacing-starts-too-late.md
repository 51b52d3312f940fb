# Pacing misses a short repair, and the start of a sweep

- **Found by** the model-written report `journal`.
- **Symptom:** In the controller's model, work at full speed costs clients 60% of their throughput. They kept 41% in a repair of 400 ms, and 40% in the first 400 ms of a sweep.
- **Cause:** The controller started at full speed, and the measured loss reaches it with a delay.
- **Fix:** The trace and the sweep each start at a share of a quarter, which rises as the measured loss allows. Shards report their rate between repairs too, so a cluster with
  fewer than 30 requests per second, where the loss cannot be measured, still starts at full speed.
- **Cost:** In the model, the trace takes 1.45 s and a later sweep 0.95 s to reach full speed if clients lose nothing, which lengthens the work of each by up to 0.7 s. The published repair times predate this.
- **What remains:** The fence holds all commands, and is not paced. The 70% were checked in the model only.
- **Test:** `ThroughputControllerTest.keepsMostOfTheThroughputInAShortRepair` and `keepsMostOfTheThroughputWhenACostlySweepFollowsACheapTrace`.
