# Rolling upgrades

Only the overlap of certificate authorities is built (`tls rotate`). The rest is a design from reading the code, and nothing of it was run.

**Problem.** Nodes negotiate a protocol version, but every build writes its newest formats at once: `VersionedCodec.SCHEMA_VERSION` in each command and snapshot, and its newest
records, stores and history files. One upgraded leader therefore stops its old followers, and no node can go back.

## Design

One number, the **format level**, names a set of versions of all stored formats and messages. A build reads levels `min` to `max`, and can write `max - 1` and `max`.

1. **The cluster's level is replicated state.** The metadata group has it, and `Policy` carries it: each group saves that in its own log, and each shard gets it before it serves.
   A new cluster starts at its build's `max`.
2. **Writers take the level as a parameter.** For a group's commands and checkpoints, it is the one that the group has applied, so all replicas switch at the same entry.
   At the old level, a `@Since` component must have its default, and a new tag must not be written. The codec should throw if either happens. A feature that needs the new level is refused with 409.
3. **Nodes advertise their range** in their placement heartbeat, which log nodes and service processes already send. Spares send none, and need it in `NodeReport`.
4. **`cluster finalize-upgrade`** raises the level if every log node, spare and process that is not removed has recently reported the new one, and else names those that have not.
   A node that is down counts as old. Afterwards an old build refuses to start, before it changes a file, and the handshake refuses it.
5. **Until then a rollback is a rolling restart.** Backups have the old level too.

| option | verdict |
|---|---|
| Raise the level when all nodes are new | It ends the rollback before anybody has seen the new build under load. |
| One version per format | The operator cannot use the combinations, and each would need a test. |
| Rely on `@Evolvable`'s skipping of unknown fields | An old replica would apply a command without its new component, and diverge. |

**The hard part is behaviour, not bytes.** A fix that changes what a command does must also wait for the level, as `keepsRemoval` and `appliesLostMoves` do by a flag in the command.
The tracers and replay engines of one run must agree too, so a repair should be refused while the groups' leaders have different builds.

It cannot be tested with one build. The test needs the previous release's archive: a rolling restart under load, a rollback, a second one, the finalization and a repair across all of them.
So the first release with steps 1-4 is still an upgrade with all nodes stopped.

## Overlapping authorities

A `*-ca.crt` holds up to two certificates, and the first one issues. Three steps are needed, since every machine must trust the new authority before any presents its certificate, and must have
its own new certificate before any drops the old authority. Each step can be repeated after a crash.

## A removed name

A removal stays final, since it is the only revocation of one certificate. The chart therefore uses nodes of the cluster file, whose names return with any volume. A joined process that may return is drained without `--remove`.
