# Rejoining after a lost disk

Raft assumes that a disk never forgets. Ours may come back empty, rolled back or corrupt, and a replica cannot tell an
old disk from a current one. It may have forgotten entries that it acknowledged, and votes that it cast.

The model: one replica of a group at a time has lost data, until it has caught up. Any number may crash.

## Options

| option | why not |
|---|---|
| Stay out until the other two commit an entry alone | Needs a second protocol for a restart of all three, and for a leader that dies meanwhile. |
| Rejoin as a Ratis listener | Two membership changes per restart, each needing a leader. The group has two voters in between. |
| Mark a clean shutdown and trust that disk | A rolled-back copy carries the mark too. |
| **A term and a vote floor from both peers** | Chosen: one rule for every kind of start, and nothing stored. |

Only the last was built.

## The protocol

At each start a replica asks both peers for their term and last entry. Peers answer from their files, even while they
are starting themselves.

1. It starts Ratis in the highest of the three terms, with that term's vote spent. Each vote that it ever cast is
   recorded in the candidate's term, so it cannot vote twice, or follow a leader that it helped to depose.
2. The more advanced of the two last entries is its *vote floor*. It supports no candidate below the floor, itself
   included. Each entry that it helped to commit is on a peer, so a log at or above the floor contains that entry.
3. It acknowledges entries at once, since an acknowledgement covers only what it has fsynced now.

A leader may still count an acknowledgement from before the loss. That entry is in the leader's log, so the floor covers
it. The appender lowers the match index at the first mismatch, and resends.

The floor may name an uncommitted entry that its only holder then loses in a crash. A replica below its floor therefore
keeps asking, and keeps the lowest result. With all three running, the most advanced one can always be elected.

The cost: a replica that starts while a peer is down waits for that peer, and so does the group. With a write on A and
B, B rolled back and A cut off, B and C see exactly what they would see after a harmless restart of B.

## Reducing other faults to a rollback

| fault | handling |
|---|---|
| Torn or corrupt log segment | The log is cut at the first bad entry. Deleting it instead would lose everything when a power loss tears all three. |
| Corrupt term file (Ratis gives it no checksum) | The peers' terms cover a value that is too low. One that is too high costs an election. |
| Corrupt checkpoint | The replica announces it, and deletes its files only when both peers report that they are caught up. So a defect that all three take for corruption cannot empty the group. |
| Full disk | The replica stops below 32 MiB of free space or at a write error, and starts again at 64 MiB. |
| Far behind | It fetches the leader's checkpoint, skipping files whose SHA-256 it already has. The sender checks the digests too, and so finds its own corrupt files. |

## Evidence

`RejoinTest` covers each row but the full disk, which is in `RaftReplicaTest`. Three planted defects each fail it: no
vote floor, a floor from one peer, and ignoring the peers' terms.

A throwaway driver ran three processes at 2,000 commands/s under random kills, pauses, wipes and rollbacks, and compared
a running hash after every entry. No history diverged. The machine was shared, with a load average of up to 70:

- After a kill of all three, with or without one wiped disk, the first commit came after 2.4-6.7 s, and once after
  15 s. That includes the JVM start and the replay. A fresh group on a quieter machine takes 1.6-1.9 s.
- While a follower was killed, paused or rejoining, the slowest commit took 20-130 ms, and 120-380 ms in later runs at a
  load average of about 130.
- On a 200 MB tmpfs that was filled five times, commits resumed 0.3-1.3 s after the space was freed.

The driver found one livelock. With a small checkpoint threshold, the leader purged its log faster than a follower could
install a checkpoint, so the follower fetched forever. A sender now holds its log for 60 s from the start of a transfer.
