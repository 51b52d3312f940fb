# Connections of a shard that everyone calls

**Problem.** Among 1,000 shards, one had 870 of its 1,024 connections. Among 1,800, a hot shard has more callers than that cap.

## Method

A throwaway driver ran 1,801 `Transport`s in one JVM, on loopback TCP. One was the hot shard, on its own event loop. The others called it in
random order, open-loop, 5,000 times per second in all. Each row has two periods of 10 s. Other work kept the 32-core machine at a load
average of about 120, so the latencies are high.

| policy | TLS | calls without an answer, of 50,000 | connects | hot shard's CPU per call, µs | p99, ms |
|---|---|---|---|---|---|
| Close the least recently used beyond 1,024 | no | 6, 4 | 24,101, 23,571 | 153, 137 | 186, 72 |
| the same, in an earlier run with less CPU | no | 68, 3,650 | 19,123, 9,407 | 90, 46 | 2,334, 4,846 |
| the same, second period only | yes | 28,557 | 431 | 92 | 19,644 |
| **Beyond 1,024, close only what is idle for 10 s** | no | 0, 0 | 0, 0 | 47, 49 | 6, 8 |
| | yes | 0, 0 | 27, 0 | 77, 70 | 117, 6 |

Uniform calls miss an LRU cache of 1,024 among 1,800 peers 43% of the time, and no eviction order does much better. A connection end takes
2.7 KB of heap, or 29 KB with TLS, so evicting an active one saves almost nothing. The hard limit is now 8,192, which is 22 MB or 240 MB.
A node's connections follow its own traffic of the last 10 s, and a pair reconnects at most once in that time.

Relaying calls through other shards would keep the count constant. It was not built: it adds a hop to each call, and a callee could no
longer take its caller's identity from the connection.

## Three ways in which eviction lost calls

**Wrong guess: that closing was already without loss.** It was, for one close at a time. These need a reconnect soon after a goodbye:

| race | found by | fix |
|---|---|---|
| The peer's new connection arrives before the end of the old one, which is then discarded as broken. | reading the code | The new one waits until the old one has drained. |
| The loser of a simultaneous connect is read after the winner has closed, and is adopted although its peer has closed it. | reading the code | A peer remembers its last handshake beyond its connection. |
| At twice the cap, inbound connections were closed, which fails the caller's calls. | a test with a hard limit of 2 | They wait in the kernel's backlog. |

We took the second for the cause of that test's failure, and it was the third.

## What else grows with the cluster

From reading the code, for S shards and G groups. Nothing but routing tables grows with S in a round of a repair.

| part | work or memory | why it stays |
|---|---|---|
| coordinator | One report and one directive per group; each report starts a reconciliation that reads all G. A report names only the shards that it waits for. | G is at most 30. |
| a group's leader | Sessions and directives for its own shards only. Members go to G - 1 leaders. | |
| directives | They carry the layout's changes, not the layout. | routing table |
| time samples | Three nodes send to 3 G log nodes, four times per second. | |
| every node | The cluster file and the topology. A connect scans the file's node list, and a tracer has one array element per shard. | routing table |
| admin API | A call fans out to G leaders, and each asks only its own shards. `/v1/throughput` keeps one sample per shard on the node that answers, and `/v1/layout` lists all shards. | Only on request. |

The audit found one defect: the generated layout gave replica `r` of group `g` the host `(3 g + r) % hosts`, so with 4 groups on 4 hosts,
one host had three preferred leaders. It now spaces the leaders first.
