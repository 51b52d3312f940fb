# Replay and speed work that was not released

After `346f68fe`, replay of honest requests, loading on demand and speed work were built. Their CI run failed, and replay's independent check left open findings.
Main continues from the tree of `346f68fe`. The work's own commits were not kept. Its last tree is the commit `507e7431`, which is merged without its content, with its journal.

Its journal names these bugs that `346f68fe` has too. The files are in [bugs/](bugs).

| bug | state |
|---|---|
| A wrong value after three overlapping repairs, one of whose members wrote no change | Fixed with the evaluation of operations |
| The admin API denied an existing repair while the log volumes were missing | Fixed |
| A compensator ran without a lease | Fixed |
| A second fsync of a directory was trusted | Fixed |
| Two stale spares confirmed each other | Fixed |
| With all replicas empty, a process without a store opened a stream before its owner reported the loss | Open, in the README's known issues. It no longer sets real disks aside |
| Lists got 400 instead of 503 for 0.5 s after a group was added | Not examined by itself. Calls that combine groups now check the layout |
| An owner that only its callers cannot reach keeps its shard | Fixed |
| A write that waits for a confirmation aborts up to three fences, which hold commands for 2 s in all | Not examined on main |
| One of 2,000 seeds interrupted a command as diverged, without a known cause | Not examined: the seed needs replay |
| A moved stream's files stay on its old group | Not ported: its full compaction would block checkpoints |
| `PeerAuthorizationTest` failed once on a busy machine | Not seen again |
