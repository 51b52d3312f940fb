# When a restarted process is ready

This entry is model-written.

**Problem.** `/health/ready` has two users. A load balancer asks whether the process can take requests, and a rolling restart whether the next process can stop. It answered only the first, and [a restart failed requests](bugs/rolling-restart-abandons-copying-standby.md).

Only the last option was built.

| option | verdict |
|---|---|
| Let the stop wait for its successor. | Needed, but not enough: a supervisor kills it after about 90 s, and a large shard copies for longer. |
| Be ready once the process's own copies are current. | It misses a process that returns with an empty disk after its standbys were given to others, and a replacement under a new name. |
| Be unready whenever a shard of the service lacks a standby. | One lost machine would take the whole service out of its load balancer. |
| A second endpoint for deployments. | Kubernetes has one readiness probe for both purposes. |
| **At its start only, wait until the coordinator lists no peer's shard without a current standby.** | Chosen: `StartupCheck`. |

The check must never keep a whole service unready. So it leaves out:

- a process that has opened its home shard itself, as at a cold start;
- shards that the process owns, or whose owner or log group is down, or for which no other process is eligible;
- the coordinator's list, after 8 s without one. The process's own copies then decide.

The list is computed in a round of planning and names the receiver's process id. A cached list could be from before a crash, and count the earlier process's copies as current.
It goes only to starting processes and to those with a spare copy, so a healthy cluster sends none.

A process strikes its own current copies from the list. At first it waited for an empty list, and so was unready for half a second after the status showed it as a current standby. `JoinTest` found that.

**Left.** While another process of the service is down, a restarted one waits until that one's standbys are replaced and filled. That holds a rolling restart back, as it should, and also keeps the process out of the load balancer.
