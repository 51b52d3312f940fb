# What each release changed, in detail

The changelog had grown to 35 KB, mostly lists of single fixes, and a user could not find the steps that an upgrade needs. It now has a screen per release.
This is its text up to commit `ea9fb750`. Many of the mechanisms have since been replaced.

## `ea9fb750`

[Replay](../docs/replay.md) replaces the resubmission: honest requests run again in the past, inside the atomic repair.

### Upgrading from 0.2.0

Nodes of the two versions refuse each other, so **a rolling restart cannot upgrade a cluster**. Stored data opens, with its open worklists, containments and unfinished
requests, and there is no way back.

1. Let each running resubmission finish. Otherwise the log nodes refuse to start. With the setting `abandon_old_resubmission` they start, and
   `GET /v1/repairs/ID/resubmission/requests` lists the remaining requests with their inputs.
2. Check that each node's `host` has the same spelling in every host's cluster file.
3. Stop all nodes, install the new build on every host, and start them. A shard that has applied a repair sets its store aside and rebuilds it from the log, once.

| if you | then |
|---|---|
| script `repair resubmit`, or call `/v1/repairs/ID/resubmission` | Use `repair plan --replay`. `repair resubmit` and `POST /v1/repairs/ID/resubmit` now plan a replay after the fact, and the old options are gone. A repair that 0.2.0 has resubmitted cannot be resubmitted again. |
| replay requests of 0.2.0 | One that used `random()` without a recorded seed stops as `seed_missing`. |
| have delayed children of an old resubmission | One that could repeat an effect does not run, and is listed as `interrupted`, with its input. |
| start a new log node with `untaint node` or `start-host` | Run `untaint cluster format --config FILE NAME` once before. Existing disks need nothing. |
| script `repair apply` | It needs `--allow-legacy-operations` to repeat a JSON operation of an earlier release, and `--allow-history-gaps` across an accepted loss. For an attack younger than 20 hours its default bound is wider: `--margin 10` keeps 10%. |
| script `repair sign-off` | `--reviewed-repeated` is gone: sign off changed rows by id with `--reviewed-digest`, the sum of their `digest`s. A sign-off by category without it closes only rows that never changed. |
| have signed off worklists | A row that cannot be attributed reopens as `ambiguous`. |
| parse `repair list`, `repair worklist` or the CSV of `effects` | Allow the columns `mode`, `new_payload` and `key`. |
| cancel the effects of expired requests with `service`, `handler` or `exclude` | These now narrow the cancelled effects. Select those that an earlier release has stored by `principal` alone. |
| have removed a member from a stored type | Name it in `@JsonIgnoreProperties`. Otherwise a write over an old value that has it gets 422, and a repair of its operations is blocked. |
| store classes with getters, setters or creators | Those no longer run. A class with ignored fields needs a constructor without parameters. A member that is added later reads as null or 0, despite its initializer. |
| rely on the order of a stored set of objects | It can change at the next write. |
| send, emit, pass or return a value whose fields read back differently | That fails with 422. Declare derived fields `transient`, and apply defaults in the constructor. |
| catch a 422 after an `OutOfMemoryError` | That is now an outage: a command's outcome is unknown, and a child runs again. |
| use the principal `untaint:reconciler`, or construct an `EffectDefinition` | The first is reserved, and the second has a fourth component. |
| read lists with `AdminClient.getList`, `forEachLine` or `openList` | They throw if the list is incomplete. `getPartialList` returns its rows. |
| send admin changes without `Untaint-Audit-Sequence` | A forwarding node no longer repeats one that may have been proposed. Check its effect after a 503. |
| call a service over HTTP/1.1 without exactly one `Host` header | Send it, or the call gets 400. |
| have your own benchmark profiles | Delete `timing.resubmission_timeout_seconds`. The result has `honest_requests` in place of `resubmission`. |

### Added

- `repair plan --replay`, `--pin`, `repair revert`, `repair release`, `apply --release-held` and the confirmations of `apply`, also in the admin API, the Java client and the console.
- `Service.Builder.pin`, `reconciler` and `earlierVersion`. Code that gives a call's recorded writes, calls, sends, emits and output reproduces it, whatever else it reads.
- A plan starts with the honest requests that it keeps, corrects and loses. New lists: `replayed`, `responses`, `stopped`, `moved`, `new-children`, `pinned-writes`, `lost-replies` and `expired-work`.
- The effect statuses `unchanged`, `changed`, `held`, `held_child` and `reconciliation_failed`. See [Effects](../docs/effects.md).
- `GET /v1/history?details=true` has timestamps, inputs, replies, outputs, seeds and delays.
- An operator can abort an abandoned command with an idempotency key. `ServiceClient.addProcess` names a joined process.
- `host_zones` in the cluster file, and `untaint node --join --zone`, spread standbys, preferred leaders and spares over [zones](../docs/zones.md).
- `bench` verifies replays with a serial oracle, and has the profile `ordinary.yaml`. The demo replays. `bin/simulate --all-repairs` mixes all kinds of repair.

### Fixed

- Stored JSON depends only on an object's fields, so a deployment or a repair no longer reorders a set or drops a member.
- A containment clears effects with the tracer, so it no longer releases one that depends on a request whose shard is down.
- A sign-off closes only the versions of the rows that its signer has listed.
- A selector applies all its members to the waiting children and pending effects of expired requests.
- A repeated command with an idempotency key gets 500, not 503 or 403, if an aborted run may have executed an effect.
- A copy of a cluster on other addresses forwards no calls to the original. A log group on three empty disks stops, and an added one sets stale disks aside.
- A shard whose event loop only lacks CPU keeps its stream for up to 60 s.
- In a mass failure, a shard whose owner and standby have both failed gets a third process after 8 s instead of 60 s.
- A node keeps working while its standard error is blocked. It buffers 1 MiB, and then drops output.
- A failover works during a DNS outage: each host name in a node's JVM keeps its last address for a day. Give an embedded shard `-Dsun.net.inetaddr.stale.ttl=86400`.
- `EmbeddedShard.call` returns zone ids and fields without a getter.
- Growth commands and `drain --remove` refuse before they change anything. A named token's view of a key's history is audited.
- In the console, long values wrap, an exported summary is current, and errors name fields by their labels.
- A reload of the cluster file that fails is repeated, so a removed gateway does not stay trusted.
- A new root token in `admin_token_file` applies at once. Write it on all log nodes: calls between two of them fail while their files differ.
- `--ids-file` reads Splunk's and Jaeger's JSON exports. A CSV row whose `request_id` is empty, or a gateway's UUID, counts by its `trace_id`.
- `--output` writes through a symbolic link or a FIFO, and no longer replaces it.
- Entries in `checkpoints/` that another program has created are ignored.

## 0.2.0

This release only fixes bugs.

### Upgrading from `346f68fe`

Nodes of the two versions refuse each other, so **a rolling restart cannot upgrade a cluster**. Stored data opens unchanged, with its open repairs and
unfinished requests, and there is no way back. From an earlier version, also follow [its steps](#346f68fe).

1. Check that all nodes' cluster files have the same initial layout, now also on log nodes. Start or remove each log group that is only in the file: it
   delays a restart of group 0 by 10 s, and blocks `accept-loss --group 0`.
2. Stop all nodes, and install the new build on every host. Applications need the new `untaint-runtime`, and may use the new `untaint-client` only afterwards.
3. Start all nodes.

| if you | then |
|---|---|
| send an `Idempotency-Key` | Repeat the command after 500 too. It gets 500 in place of 403, 429 or 503 unless its shard can rule out an earlier attempt. |
| catch the HTTP client's unchecked I/O errors or timeouts around `callOverHttp` in a command with such a key | Catch `UntaintException`. |
| return a map that ignores case from `callOverHttp`, nested in the result or not sorted by key | Return only the headers that you need. A request that resumes after such a call stops, and is listed as `interrupted`. Before, its lookups could miss. |
| embed a shard in a server with a bounded thread pool, and use `callOverHttp` in such a command or in a child request | Those calls now wait during an outage, and can fill the pool. Size it for them, and keep a bound that fits the heap. |
| store, send, pass or return to a calling handler an object whose JSON lacks some of its state, such as a field without a getter or a subclass without a type id | That now fails with 422. Add the getter or the type id, or declare the field `transient` or `@JsonIgnore`. |
| have removed a member from the elements of a stored list or map, from an operation's argument, or from objects that move within a value | Name it in `@JsonIgnoreProperties`. A write that would drop it is refused, or waits. A repair whose operation would drop it is `blocked`. |
| rely on a rewrite to drop other unknown members | `delete` the field before the `set`. |
| rely on the hash order of a decoded `Set` or `HashMap` | It now has the order of its JSON, also in operations. A repair runs the operations from before the upgrade in hash order, so keep their elements' hashes while those are in the retention. |
| send `"NaN"` or `"Infinity"` for a number | Such input gets 400. |
| read decimals from the Java clients' `JsonNode`s | They are now `BigDecimal`s. |
| limit the time of a graceful stop | Allow 80 s, not 45 s. |
| script `repair plan` | It exits with 0, and keeps the plan, if it matches only undone requests. If it matches nothing and starts at the retention, it still fails, but keeps the plan. |
| script `repair apply`, `status --wait`, `report` or `worklist` | They also exit with 3 if the worklist is incomplete, as a large one can be while a resubmission runs. So does `resubmit`, once it has repeated an effect. |
| script `repair sign-off --reviewed` | Add `--reviewed-open` and `--reviewed-digest`, so that it fails if a resubmission has reopened a row. `resubmit` then exits with 3. |
| script `repair sign-off --effect-id`, or send `effect_ids` | Sign off `repeated` rows separately from the others, with their number as `--reviewed-repeated N` or `reviewed_repeated`. The call otherwise gets 409. |
| pipe a command into `head` | It exits with 1 if its output is cut off. |
| change the layout or placement with `UNTAINT_TOKEN_FILE` set | That token is now used, and must be an operator's. |
| parse the CSV of a worklist, a key's history or a resubmission's requests | Allow further columns at the end. |
| take a worklist row without `sign_off` as open | Read its member `open`. The status `undone_effect` is new. |
| page through a search | Start again after 409 `stale_cursor`, which follows a change of the layout. |
| half-close the connection of an admin call that changes something | Keep it open until the response, or the call gets 503. |
| have ever passed a secret to `token revoke` | Replace that token: the audit log has the secret. New entries omit it. |
| run `accept-loss` while log group 0 is stopped | Use the root token. |

| format | version | was | defined by |
|---|---|---|---|
| protocol between nodes | 7 | 3 | `ProtocolVersions` |
| log commands and snapshots | 8 | 4 | `VersionedCodec` |
| step records | 2, with new flags | 2 | `StepDetailsCodec`, `OpCursor` |

### Fixed

- **Forgeries that survived a repair.** The cluster no longer runs an undone command again by itself. A step that times out or reports an outage records its reads.
  Selections, reports and searches have every stream while one moves. A repair keeps the retention that it was created with, covers every command that was acknowledged before it,
  and reaches a contained attack past the retention and a child that was sent before it. Without `from`, it also [drops such a child](../docs/child-requests.md) that has not started, if it satisfies `service`, `handler` and `exclude`, and no handler is excluded.
  With `exclude.handlers`, it marks no descendant of an expired request either, and warns of that. A marked child of an expired request is no longer resubmitted.
  A dropped one is listed as `interrupted`. A repair by principal without `from` cancels the pending effects of such requests, and puts them on the worklist as `expired_request_effect`.
  So does [one by trace ids](../docs/admin-api.md#select), for effects that this release has stored. With `include.trace_ids`, that holds despite `from` and `to`.
  A later repair that undoes such a request lists its effect as `unknown`.
  A repair commits no value that an earlier deployment's operation computed. One wrong clock no longer freezes request times. A stray quote in a file of ids is refused.
- **Honest work that a repair undid.** An `add` in a failed step, its `get_all` of fields that it has overwritten, and an `add` or equal read after a service's operation, no longer taint. Exclusions, `service` and `handler` work on
  resubmitted requests.
- **Stored data.** Loss detection and `accept-loss` cover added log groups, joined processes and moved streams. A history without commands, or a disk of an earlier cluster, no longer
  displaces real data. A process with another layout is refused. A page that is corrupted before its first checkpoint is written again. JSON that would lose state is refused, and an older version of a service keeps a newer one's members.
  A repair gives an operation's result the members of the version that recorded it, and its unchanged sets their recorded order.
  An output keeps map keys that compare as equal, and the order of a `LinkedHashMap` member.
- **After `accept-loss`,** a held effect stays held, a surviving repair shows lost counts as unknown, no query precedes its reapplication, `blocked_on` names what that waits for,
  a move brings no forged value back, a removed process stays removed if a running node remembers that, and a drained home process leaves no shard without an owner.
  A resubmission skips a request whose result may be lost as `result_unknown`, or fails it if its start survives, even if its principal is contained. Also, an earlier sign-off closes no new row, and a worklist stays flagged after its repair expires.
- **`accept-loss`** succeeds if its own earlier attempt has resumed the group.
- **`repair resubmit`** refuses an expired repair, `--retry-failed` while a resubmission without it runs, and `--failed-ids` with `--no-wait` or `--rate 0`.
- **Placement and growth.** A process whose store fails to open, or hangs in that, is not ready and gets no shards. An aborted split interrupts no finished child. A resumed request can repeat a call to a service that was retired since.
  A removed process cannot be activated or drained, and new nodes avoid its name. A call on a log group that is being added gets 503, not 400.
- **Effects.** A command that runs anew or is resubmitted repeats no effect of an earlier run, and what is uncertain goes on the worklist. Holds cover callees that outlive their caller and
  children of retired services. `max_held` is safe after a restart. A slow compensator is reported by its result. After `accept-loss`, an effect that may have run is `unknown`.
  The history has a new run's deferred emit in its step. A repair cancels it, and `max_held` counts it. A resubmission recognizes the effects of a command's undone runs for the retention.
  A repair's `effects` and preview include what its requests had repeated or put on a worklist, as `unknown` with `"withheld": true`.
- **Accepted work.** Children and commands with a key resume after a deployment that adds members or enum constants, with sets and HTTP results in their first order. Outages and graceful stops no
  longer fail them, and a step that times out keeps the result of the HTTP call before it. Resubmissions of several repairs keep their order, and the runbook's retry steps undo no restored request.
  A restored delayed child is ordered by the recorded times of the first run. A failed request that awaits a later repair's `--retry-failed` is skipped as `retry_pending`, with exit status 3.
  A resubmitted request repeats the order of its own calls' reads and writes, or lists a `reordered_write`. An effect that an earlier release has repeated is open on one worklist.
  A restored child that a later repair undoes does not conflict with its own request's earlier writes. A restored recurring job runs as ordinary requests once its periods are no longer overdue, also if its callees write or emit.
  A restored timer for a fixed time counts from that time.
  A resumable request's `callOverHttp` outlasts an outage of its callee. After a repair during a move, no reader is resubmitted before its writer.
  A contained attack's history stays for its resubmission. A resubmission skips and lists a request if it or a descendant is a child that failed or was interrupted.
  A second resubmission keeps the order of writes that were new in the first, and a resubmitted purchase follows its deposit, also after a forged low price or with jitter in the deposit's delay.
- **Embedding.** A resumed `callOverHttp` returns a map of headers that still ignores case, and a `TreeMap` as one.
  Handlers and effects have the application's context class loader. A child or a command with a key is listed as interrupted if its HTTP call fails after a proxy's retry.
  The Spring example treats every 5xx status, 408 and 429 as an outage: update your copy of [its client](../docs/embedding.md#calling-another-service).
- **Inputs.** A date whose `@JsonFormat` pattern has `yyyy` is accepted.
- **Crashes.** Large steps, inputs, plans, repairs of large lists, resubmissions, effects and waiting children no longer exhaust a heap. A child that keeps ending its process is stopped and listed.
- **Pacing.** Under traffic, the trace and the sweep start at a quarter of their speed, so a short repair spares the clients too. Each takes up to 0.7 s longer.
- **Availability.** A standby keeps up with large values. A long step costs no lease. A shard leaves an owner whose disk is full, broken or hung, or that its callers cannot reach. Stops and splits no longer wait for
  effects or sleeping requests. The limiter refuses no healthy commands after an outage. The Java clients and the command line leave a paused node within seconds.
  A log replica no longer hangs after a failed write, or with a newer checkpoint than its leader. One that has just restarted no longer delays a failover. A log group elects a leader even if each fsync takes 200 ms. An application's parallel streams no longer stop `callOverHttp`.
- **Security.** `random()` has a secret seed. An operation's exception stays on the server, and so does a stored value that does not fit its type. A removed process is refused without TLS too. An admin change that waited in a paused node no longer runs
  after its client gave up. Refused actions and history exports are audited. A request id in the future is refused.
- **Containment.** A lift that a forwarding node has retried, or whose dialog was open meanwhile, no longer lifts a later containment. An effect waits while its request depends on one that still runs or can resume, also across a log outage.
  A change of the retention or of `from` releases nothing but what a confirmed later `from` names. A read is held if
  undoing only some of the principal's requests would change it. A containment from before the upgrade keeps the retention of the first start after it, so do not lower that together with the upgrade.
- **Reports.** An election no longer cuts off an export of the history, or a streamed search. A worklist outlasts the retention, and `add-shard` closes none of its rows. A withheld effect whose request is undone is no longer open on its worklist, and the undoing repair lists it as `undone_effect`, like an executed effect that the request had repeated.
  A row is `repeated` (a new CSV column, followed by `open`) if a restored request relies on its effect, and is then open again if it was signed off before. An executed effect is open on one worklist at a time. A large worklist spills to disk. `timed-out` survives a crash or a move,
  and it and `exposed` name each shard that has crashed. A refreshed preview has all requests from before the refresh, and a plan keeps its counts when its trace restarts.
- **The console and the command line** show current figures in dialogs, lose no rows in paging, keep every digit of a decimal, and take any text as a principal.
  A command fails if it cannot write its output, and corrupts no argument without a UTF-8 locale. Layout and placement commands use `UNTAINT_TOKEN_FILE` or `--token-file`.
- **A development cluster.** `cluster up` accepts an application that has gained a service, and after a full stop fails on a stopped log group without shards. `status` and `down` find a node with a relative `--config` path.
  A new node whose data directory is not empty is refused.

### What the fixes cost

- On `medium.yaml`, the changes of CPU per call, loading time and repair time are [within the variation between runs](../docs/performance.md).
- A command that runs anew lists an effect for a person, instead of executing it, unless it repeats all attempted effects of that type within 60 s. Its effects wait for all shards of their service,
  and are in steps with the `call_path` `"-2"`. A resubmission that an earlier release
  started lists its cancelled effects too.
- After a restart of all of a group's log nodes, a restarted process waits up to 5 s for the others to report a loss. At a first start, it waits only while a shard's process is down.
- During a containment, each check of effects first asks all shards for their running requests. That adds up to 0.25 s, and about 3 s once if a shard is down. More honest effects may be held until the repair.
  An abandoned command with an `Idempotency-Key` holds the effects that depend on it for 24 hours.
- Each log group keeps up to 16 MiB of worklist records, with their payloads, past the retention.
- During an outage of its callee, a resumable request's `callOverHttp` occupies its server's thread, and a command with an `Idempotency-Key` responds after up to 5 minutes, not 10 s.
- A resubmission can skip more requests as `write_conflict` or `dependency_pending` and list more races, and each `at_least` waits for the deposits before it, up to 60 s for a delayed one.
- Restarting a stopped cluster takes about 4 s longer.
- A handler that blocks for good causes a failover after about 11 s, not 1.3 s.
- A plan that observes a field after a service's operation needs that field's shard and the operation, and takes longer for large values. Creating a repair can wait 1 s.
- Evaluating what failed steps read after their own operations is slower: 30.3 s instead of 4.1 s for 700 such steps on a 1 MB value, and 14.6 s instead of 2.1 s for about 5,000 members that also write the field under live traffic (single runs on busy cores).
- After a deployment has added members, a repair [takes longer to repeat operations](bugs/repair-adds-members-to-results.md).
- With a heap below 768 MiB, a shard refuses commands at a smaller backlog for its log or store.
- A hanging compensator delays `done` for up to six attempts. The status of a finished resubmission needs every log group.
- After `accept-loss`, the lists of every repair with an earlier request are flagged as incomplete.
- [Limits](../docs/limits.md) has the new bounds on memory, connections and the ids of open plans.

## `346f68fe`

### Upgrading from `bc612d4` or 0.1.0

Nodes of these versions refuse the new ones, so a rolling restart cannot upgrade a cluster. Stored data and the cluster file need no change. The
history gains its new structures in the background, and there is no way back.

1. Let running child requests end (`pending_sends` in `GET /v1/status`): one that the old version interrupted is not resumed. Then stop all nodes.
2. Install the new build on every host. Applications that embed a shard need the new `untaint-runtime`.
3. With TLS, run `untaint tls create` again, so that a service's certificates share a name.
4. Give each service process about twice the disk space, since it also keeps standby stores.
5. Start all nodes. Shards serve once every log group has started.

| if you | then |
|---|---|
| handle 503 or `UNAVAILABLE` as "may have committed" | Handle 500 `outcome_unknown` (`OUTCOME_UNKNOWN`) that way. 503 now means that nothing was written. |
| write handlers for child requests or for commands with an `Idempotency-Key` | They must be [deterministic](../docs/resumption.md). |
| take secrets from `random()` | Stop: its seed now derives from the request id. |
| omit primitive members of an input, or send numbers as strings | Box those members, or annotate them with `@JsonFormat(shape = STRING)`. Such input gets 400. |
| rely on pipelined requests running concurrently | Use several connections. |
| read more than 256 MiB, or a quarter of the heap, in one call | Split the call. |
| send a principal that is not ASCII with `ServiceClient` | Use another client. This one garbled it, and now throws. |
| declare handlers `RESUBMITTABLE` that `set` shared fields | Use `add` or `Operation.asCommutative()`. A conflicting request is now skipped as a whole. |
| script `contain` | A principal without commands needs `--allow-unknown`, and a later `--from` needs `--allow-narrowing`. |
| combine `--principal` with `--ids-file` | That is now a union. `--request-id` intersects. |
| script `repair sign-off` for a resubmission's categories | Pass `--reviewed N`. |
| check exit statuses | An incomplete export, and a resubmission that skips an honest request, exit with 3. A malformed time exits with 1. |
| call the admin API | Remove unknown query parameters, and send numbers as JSON numbers. Retry a report's 503 between the commit and `done`. `matched_requests` omits undone requests. |

| format | version | was | defined by |
|---|---|---|---|
| protocol between nodes, and between replicas | 3 | 2 | `Handshake`, `PeerNetwork` |
| log commands and snapshots | 4 | 3 | `VersionedCodec` |
| step records | 2 | 1 | `StreamRecordCodec` |
| history files | 2 | 1 | `MappedFile` |

[Storage](../docs/storage.md) describes the new files.

### New

- **Failover.** A process hosts several shards of its service, and takes over those of one that fails or stops. Calls wait meanwhile.
- **Resumption.** A child request continues after a crash or a move, with each step exactly once. So does a command that is repeated with its `Idempotency-Key`.
- **Routine changes.** Services and processes can be added to a running cluster, and [spare log nodes](../docs/spares.md) replace lost ones.
- **A versioned history.** A cold repair of a sparse incident reads about a tenth of the bytes, and a counter's cost no longer grows with its history.
  A wiped shard rebuilds from a recent snapshot. Storing a step takes more CPU, in the background.
- A closure or a feed beyond the heap goes to disk, as do pending child requests and effects. When a group's leader changes, the other groups keep their progress.
- Corrupt pages are repaired in place, on any number of replicas.
- A selector's `include` adds requests. Files of ids may be JSON, and times may be pasted from other tools. A key's history has filters for writes and time.
- `untaint children` lists waiting and stopped child requests.
- Certificates reload without a restart, and their expiry affects readiness. Metrics cover each handler's latency and errors, and failovers.

### Slower

On `medium.yaml`, against `bc612d4`, loading the history takes 44% longer and a repair 28% longer, and a call uses 10% more CPU, mostly on the log nodes.

### Fixed

- **Stored data.** A log group that may have lost acknowledged writes stops and says why, until [`cluster accept-loss`](../docs/data-loss.md).
  Disks of another history are set aside. A single I/O error deletes nothing, a failed fsync loses no later write, and every read of the history is verified.
  A copied cluster directory uses its own data.
- **Accepted work.** Child requests wait through outages and deployments. Pipelined requests run in order. Stored JSON reads back equal, and has the
  same bytes in every JVM.
- **Containment.** One that cannot be traced holds all effects, and its holds outlast the retention. It also holds the principal's child requests and the
  effects of unfinished requests, and honours an applied plan's exclusions. Held effects no longer make a shard refuse commands.
- **Repairs.** A request that failed on a limit because of forged data is undone. An old child request blocks no repair, and without `from` a selector covers
  the retention. A clean value that cannot be computed or stored cancels the repair before its commit. Wide keys and steps stall neither a shard nor the
  tracer. Overlapping repairs no longer stop expiry. On busy cores a repair slows down, so that clients keep their throughput.
- **Resubmission** keeps the original order across services, skips and lists whole requests, and holds effects that the original did not emit. Selectors
  match a resubmitted request by its original.
- **Reports** and exports say what they lack, and are audited. Sign-off, apply and cancel are bound to what was shown. Explanations name the read that
  differs. `exposed` omits queries that were served the repaired value. The admin API refuses input that it ignored. A revoked token fails on every node.
- **Nodes** bound slow and idle clients, large calls and concurrent exports. `HEAD` equals `GET`. Half-closed connections, absolute-form targets and
  `bearer` in lower case work, and an invalid `traceparent` is ignored.

## `bc612d4`

### Upgrading from 0.1.0

Nodes of the two versions refuse each other, so a rolling restart cannot upgrade a cluster. Stored data and the cluster file need no change.

1. Stop all nodes.
2. Install the new build on every host. Applications that embed a shard need the new `untaint-runtime`.
3. Optionally, give each embedded shard the new [JVM options](../docs/embedding.md#jvm-options). `untaint node` applies them itself.
4. Start all nodes, with `tracking_enabled` unchanged. That start fixes its value.

A cluster that has run a repair cannot go back to 0.1.0, which cannot read effect batches.

| format | version | was | defined by |
|---|---|---|---|
| protocol between nodes | 2 | 1 | `Handshake` |
| protocol between replicas | 2 | 1 | `PeerNetwork` |
| effect batches, in the history | 1 | | `EffectBatch` |
| `tracking.state`, in a log node's data directory | 3 | | `SnapshotFiles` |
| pages of `GET /v1/history/page` | 1 | | `HistoryPageWriter` |

All other formats have the versions of 0.1.0.

### Speed

- A command's reading steps no longer wait for the log one after another. Tracking adds one commit to each of Tamberlo's commands.
- A log commit takes fewer thread hand-offs, packets and fsyncs: the third replica gets the entries in batches, up to 20 ms later.
- Shards use less CPU per call. With `unix_sockets_enabled` and without TLS, those on one host pass calls through shared memory.
- A cached key takes less heap, so collections are shorter. Nodes no longer stall together about two minutes after their start.
- A command with many sequential reading calls no longer waits up to 3 ms for each on a busy machine.
- The tracer needs less CPU and memory, above all for counters, and leaves a busy machine's cores to live traffic.
- A repair catches up with the traffic that arrived during its first round in a third of the CPU time. Chains across log groups are traced faster.
- A repair holds commands for a shorter time. Its sweep is several times faster, and yields to live calls.
- Explaining a field no longer reads its whole history.
- A repair's summary and its `exposed` list are computed on several threads, and without a tracer.

### New and changed

- Leadership returns to each group's preferred replica while no repair runs, and generated layouts spread those replicas over the log hosts.
- `GET /v1/history/page` exports the history in compact pages that can be retried, and a repair's lists take `compression=zstd`.
  `untaint bench` verifies with them, in less than half the memory, and survives the loss of a node meanwhile.
- `untaint node` applies the [JVM options](../docs/operations.md#jvm-options) of the node's role, so a shard now has the serial collector.
  `UNTAINT_JAVA_OPTIONS` overrides them: `-XX:+UseG1GC` keeps the earlier default.
- The tracers' memory budget leaves 512 MiB of the heap free. A log node with less than 1,280 MiB therefore refuses smaller closures than before.
- A log node refuses to start with another `tracking_enabled` than at its first start.

### Fixed

- Concurrent plans and reports could exhaust a log node's heap together. They now share one memory budget, and a report
  beyond it gets 507 `memory_budget_exceeded`.
- A report or a list waited without limit if a log leader was paused or cut off during its response. It now fails after about 7 s.
- A shard with more than 1,024 active peers kept reconnecting, and calls could fail.
- A repair that elections kept restarting never showed `blocked`. It now names `log group N (leader changes)` or `metadata group (leader changes)`.
- `longest_hold_millis` missed a hold that ended after its shard's sweep.
- The AOT cache became invalid when a build was copied to the same path on another host.
- A killed process left a copy of RocksDB's native library in the temporary directory.

## 0.1.0

The first version.

- **Services:** the Java SDK, the shard runtime, embedding in an existing server, and the test kit.
- **Repairs:** field-level tracing, and an atomic undo across services under live traffic.
- **Incidents:** search, containment, preview, explanation, a worklist, resubmission and an audit log, in the admin API, the `untaint`
  command and the web console.
- **Operations:** replicated log groups, retention, growth without downtime, mutual TLS and Prometheus metrics.
- **Examples:** the `script` and Tamberlo applications, two Spring Boot services, the demo and the benchmark.

| format | version | defined by |
|---|---|---|
| cluster file | 1 | `ClusterFile` |
| shard store, and base states | 3 | `StoreLayout` |
| history files | 1 | `MappedFile` |
| query batches | 1 | `QueryReads` |
| Raft log entries | 1 | `EntryEncoder` |
| checkpoint manifest | 1 | `CheckpointManifest` |
| snapshots of log groups and of the metadata group | 3 | `SnapshotFiles` |
| protocol between nodes | 1 | `Handshake` |
| protocol between replicas | 1 | `PeerNetwork` |
