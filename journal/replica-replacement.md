# Replacing a log replica

## The problem

A lost log machine left its group with two replicas until a person edited the cluster file on every host. Meanwhile any restart stopped the group.

## Options

Only the chosen ones were built.

| question | option | verdict |
|---|---|---|
| How does it join? | A Raft configuration change | The vote floor, the lineage and the node ids all assume replicas 0 to 2. |
| | **It takes the old id, as a wiped replica** | Chosen. It gets its floor only from peers that refuse the old node. |
| How is the old node refused? | Peers must agree on the whole membership | The two survivors learn it seconds apart, and would refuse each other. |
| | **They agree on the connection's two ends, and on all three for a status** | Chosen. |
| Who decides? | The two survivors | Two pairs could replace two replicas in turn, without knowing of each other. |
| | **The metadata group** | Chosen. Nodes also pass the records on, since its own replicas need them before they start. |
| With a survivor that has restarted? | Replace all the same | That survivor may have an old disk, and the node with the last copy would be refused for good. |
| | **Wait for a person** | Chosen. |
| May it vote while it copies? | Yes, above its floor | Safe, and it would survive a second failure. |
| | **No** | Required. The group commits nothing with one complete replica anyway. An accepted loss lifts the rule. |

## Two stale spares

Two spares with the disks of an earlier cluster confirmed each other, and replaced two nodes of a running one. Requiring an original node's confirmation would strand a group
whose nodes have all been replaced. So reports carry the time of the last append, and the more recently used log wins, as between replicas.

## Results

Two replacements in a row copied 1.5 GB each, split 58:42 and 44:56 between the peers, in 12.1 and 2.6 s. All nodes shared one disk at a load average of 125, where
`dd` with fsync wrote 308 MB/s right afterwards, and 215 to 1,300 MB/s at other times. The slowest command during four replacements took 0.18 s.

On separate machines, a spare copied 4.8 GB at 138 MB/s, which is 61% of the network alone and 63% of the disk alone.

## The disk waited for the network

Each file was fsynced only after its last byte. At 227 and 218 MB/s, two phases without overlap give 111 MB/s. We timed the receiver's path alone, with SHA-256 and parity:
four threads copied 256 MiB each from a shared source in memory, three times in turn on an idle 32-core machine.

| variant | MB/s | final fsync, ms |
|---|---|---|
| an unlimited source | 1,238-1,269 | 229-257 |
| a source of 1,000 MB/s | 820-845 | 195-238 |
| **the same, with a background fsync after each 16 MiB** | 985-991 | 0 |

So the CPU was no limit there, and the whole loss was the final fsync. The copy between machines was not measured again.
