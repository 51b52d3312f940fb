# The five-hour incident at full size

## The questions for many machines

These were written before any machine was borrowed. One machine cannot answer them: the history is 72 replicas of about 12 GB, and 1,000 service processes on 32 cores carry 150 requests/s, not 45,000.

1. How long do a removal and a replay of 2 million requests take, with 24 log groups that read from their own cold disks, and is the result right?
2. Which machines finish last in each phase, and are they computing, sending, reading or waiting?
3. What does a real network cost, and a zone that loses power in mid-repair? Is an acknowledged write lost?

The scripts, the zones, the fault and the verification are rehearsed on one machine first.
