# The console shows old or false states

**Found by** the model-written report `console`.

**Symptom.** The table has each symptom.

**Cause.** Pages kept what they had loaded once, or the API lacked the fact.

**Fix.** 
| symptom | fix |
|---|---|
| "All shards are up" stayed for 60 s while the node was paused. | Content whose next load fails or takes 3 s is dimmed, and marked with its time. |
| The worklist said "No effect is open" with 200 open, and that withheld effects had left the system. | It polls, explains each status, and says when it is incomplete. |
| A retry that changed only reasons left the old ones. | The resubmission's status has a `revision`. |
| A time that was copied from Key history missed its request, and a repair was named by its epoch. | Rows have `request_time`, and `repair_id` and `time`. |
| Shards were "down" after a change of the coordinator, and a dead log node was not shown. | `awaits_heartbeats`, and `GET /v1/log-nodes`. |
| A double click lost a new token's secret. | The form is reset, so the second click submits nothing. |
| Decimals were rounded. | A number in a payload or input keeps its text. |
| A field dropped the line breaks of a key. | It shows them escaped, and submits the original. |
| "Irreversible effects" opened an unfiltered list. | Each status has its own count and filter. |
| A blocked repair did not say that it had committed, and implied that a shard was down. | The text says both. |
| A selection kept added ids without a notice, and a plan's description did not add up. | A notice, and a description that separates criteria from their result. |
| "Contained at" moved when a containment was widened. | The column is "Last changed". The time itself bounds the containment's history, so it must move. |
| A blank request id started an export, and a lift of no containment was audited with the held counts. | The console refuses the id, and the entry says that nothing changed. |
| A file of ids with the title "Request IDs", or with more commas than semicolons in its header, was refused. | A header with several names precedes a single name, and each delimiter of a line is tried. |

Not fixed: a repair's counts fall for 1-2 s when its trace restarts (`plan-shows-counts-of-first-trace.md`).

**Cost.** An open Worklist makes one call per second. An open Overview or Placement probes each log node once per second.

**Tests.** `current-state.test.js`, `selection.test.js`, `MemberMonitorTest`, `IdsFileTest`.
