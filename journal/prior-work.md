# Prior work: Warp, Aire and μVerum

The question: what do the three closest systems teach, and which of the figures that the requirements quote for them hold?
We could open the abstracts and the first lines of the papers, but none of the full texts.

## Sources that we opened

1. Chandra, Kim, Shah, Narula, Zeldovich: *Intrusion recovery for database-backed web applications* (Warp), SOSP 2011.
   Abstract, <https://dspace.mit.edu/handle/1721.1/73667>.
2. Chandra, Kim, Zeldovich: *Asynchronous intrusion recovery for interconnected web services* (Aire), SOSP 2013.
   Abstract, <https://dspace.mit.edu/handle/1721.1/91473>.
3. Matos, Pardal, Rito Silva, Correia: *μVerum: Intrusion Recovery for Microservice Applications*, IEEE Access 11, 2023.
   Abstract and catalogue record, DOI 10.1109/ACCESS.2023.3298113.
4. μVerum's repository, <https://github.com/davidmatos/uVerum>: the README, the file list, and the log record
   `common/.../domain/Request.java`, at commit 659700e.
5. A third party's reading notes on Warp and Aire, "RES-01: Selective undo and intrusion recovery prior art", from a public
   GitHub repository whose name our search did not give. They say that a tool extracted their numbers, so they are weak evidence.

## Figures

All are from other hardware and workloads, and we ran none of these systems.

| system | figure | status |
|---|---|---|
| Warp | 24-27% of throughput, on MediaWiki | Verified in the abstract (1). |
| Warp | 2-3.2 GB of log per day | Verified in the abstract (1). |
| Warp | 4-7 KB per page visit | Second-hand only: 3.71 KB for a read and 7.34 KB for an edit (5). |
| Aire | 19-30% CPU, and 6-9 KB per request, on Askbot | Verified in the abstract (2). |
| μVerum | An intrusion is reverted in one second, with the application running | Verified in the abstract (3), which gives no size for that intrusion. |
| μVerum | 6.4% cost with synchronous logging; 0.5-1 s per request undone | Not verified. They come from a 2019 thesis that we did not open. |
| Shuttle, ITDB, R3 | Those in the requirements, such as 2,500 requests/s replayed | Not checked. |

## What we take, and what we do differently

| system | what it does | what we take | what we change, and why |
|---|---|---|---|
| Warp | Rolls rows back in a versioned database and replays later actions, while the site serves (1). The repair runs in a separate generation, and a query runs on only if its result changed (5). | Versions per field. Staging beside live state, then one short switch. Taint stops at an observation that did not change. | Warp repairs one server. We fold recorded operations and run no handler during a repair: its re-execution is reported as ten times slower than the original run when everything is affected (5), and we have 2 million requests to undo. |
| Aire | Passes repair from service to service asynchronously, also when some are down, and defines consistency for the time in which only some are repaired (2). Requests and responses carry ids, and each service authorizes a repair (5). | Taint crosses calls in both directions, so the unit is the whole request. Repairs need their own credential. | Aire's services have different owners, so it must accept a partly repaired system. Ours have one owner, so one coordinator can activate a repair atomically. The price: a shard that is down blocks the repair. |
| μVerum | Logs user requests and the operations that they cause, and runs compensating operations in each affected service (3). | Compensators that belong to the service. | Its log record holds the HTTP request, sender, receiver and a global id, and no read or write set (4). So it can follow a request's own call tree, but we infer that it cannot find a later request that read the forged value. Those are 99.7% of our incident. |

We did not confirm that μVerum previews a repair, or that it blocks whole services, as the requirements say. Our `planned` state
does not depend on either claim.

## What the figures imply

At Aire's 6 KB per request, 45,000 requests/s are 23 TB per day before replication, or ten times that if each internal call counts as
a request. So a record cannot hold whole requests and responses. It holds operations, and the input of a command's root only.
