# Detecting lost and diverged histories

## The problem

Four black-box scripts lost acknowledged writes or never recovered. Raft matches entries by term and index, so a disk of an earlier
cluster became leader. A shard that was ahead of its log wiped its store. Two empty replicas never elected the third.

## Options

Only the chosen ones were built.

| question | option | verdict |
|---|---|---|
| What identifies a log? | An id from the first start | A restored copy has the same one. |
| | An id per cold start | Two rolled-back replicas fork the history without a cold start. |
| | **A random id per term, stored before the term's entries** | Chosen. With each term's predecessor and a known committed entry, it tells a fork from an uncommitted tail. |
| Who yields? | The minority | Volumes that are mounted again one by one would each yield to the empty majority. |
| | **The minority, if a shard used the majority later** | Chosen. An empty or rolled-back log is refused by its shards, so it is never used later. |
| Where is a shard's evidence? | In RocksDB | It has no write-ahead log, so SIGKILL loses it. |
| | **A 512-byte receipt file** | Chosen. Fsynced once per open, and overwritten once a second. |
| A store that the log does not contain? | Always stop | A misplaced shard disk would need a person. |
| | **Stop unless the store was last used before the stream's last open** | Chosen. |
| How to stop? | In the leader's memory | A deposed leader also lacks entries, and stopping the witness would resume the group. |
| | **By a log command** | Chosen. It also vanishes with the wrong log when the right disks return. |
| Terms after an accepted loss? | Reset what each peer remembers | Stamps are in shards, groups and prepared repairs. |
| | **Add the acceptance's time to the term** | Chosen. Writer epochs are times too, so another history cannot acknowledge an append. |
| Repairs that a group lost? | Skip their epochs | Forged values would return under a repair that is `done`. Only the fallback. |
| | **Copy the closure from another group** | Chosen. The remaining history is a prefix of the traced one. |

## What failed

- After an acceptance, two empty replicas still elected nobody. The first guess, a race between the replicas' bounds, was wrong. Ratis 3.3
  ignores the vote of a replica that reports an empty log. Replies now omit the last entry, since the vote floor covers that case.
- The metadata group first saved a group's receipt every 5 s. With all nodes killed 1.5 s after a repair, and a group and its shard rolled
  back, 125 queries got the forged value. It now saves each second, and a group that lacks a committed repair stops for that alone.
- Log group 0 and the metadata group, rolled back together, confirmed each other: 127 wrong answers, although group 1 had stopped the
  metadata group. Now the other groups must confirm the metadata group first, and it stops group 0 with it. Both runs then gave no wrong answer.

## Two corrections

- **A timeout gave a wrong answer.** A restarted group waited 10 s for its witnesses. The independent check started a group and its shard on old
  disks while the metadata group was down, and read 100 for an acknowledged 500. The wait now has no limit. It is recorded in the log, since
  otherwise an election after 10 s would end it. The price is that a restarted group needs the metadata group, and that one all groups.
- **One service could stop all others** of its group with a false receipt, as the fuzz test of a compromised shard showed. A claim now counts only
  until the leader has accepted an open or an append of that process. Signed acknowledgements would close the rest of the window, but need a key
  that outlives all log disks. They are not built.
