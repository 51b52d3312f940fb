# Security

The problem: the attacker may hold a service's certificate. Every guard must hold against that, and a cluster without TLS must cost
what it did before.

## Three authorities

| option | outcome |
|---|---|
| One authority, with the role in the certificate | Rejected without building it. A service on a log node's host could pose as the admin API and collect tokens, unless every client, including `curl`, checked the role. |
| One authority per role | Taken. Stock trust managers do the check, and only the comparison of subjects is ours. |

Bouncy Castle only issues certificates, so no node loads it. Nodes read PEM with the JDK, and use its TLS. Netty's BoringSSL binding was
not tried.

## One policy for messages

`MessagePolicy` lists what a shard may send, and runs only with TLS: without it, the sender's id is a claim anyway. Stream messages name
no stream, so they needed no rule. Reading the handlers for the sender that each assumes found these faults:

| fault | fix |
|---|---|
| A shard adopted a layout from any sender, and took the shard ids 8190 and 8191 for nodes of group 0. | Only log nodes are heard, in every mode. |
| Call ids are sequential, and any node could answer any call, or end another service's child request. | The sender must be of the service that was asked. The exact shard cannot be required, because a key's former owner redirects. |
| A delivery's watermark applied to the shard in the child's id, so one service could suppress another's child requests. | The id must be of the sender's service. |
| An append above 40 MiB made the log throw after its continuation was queued, which would shift the continuations of all streams. | It is refused first. |
| One undecodable query batch failed the whole list of exposed queries. | Its reads count as lost. |

A call's principal and request id are still the caller's word. Signing the context at the root would not help much: the attacker's
service could reuse any context that passed through it.

## Memory

- A length was checked against the remaining input, but one byte can decode to a long or an object, so 64 MiB could take gigabytes.
  A shard's message now has a budget of list elements.
- A query batch could declare 256 MiB. A lower fixed limit would refuse a legitimate step of 32 MiB, and a plain ratio would refuse
  long, similar keys. So the decoder limits the ratio, and the encoder pads the rare batch that compresses better.
- Wrong guess: that the 64 MiB limit on request bodies bounded their memory. In the small-heap test, 24 chunked bodies killed a shard
  with 128 MiB. The limit counted received bytes while the arrays doubled. It now counts capacity, and is at most a quarter of the heap.
- The replication decoders allocated declared lengths of up to 2 GiB, and threw undocumented exceptions. These were found by reading,
  before the fuzz tests first ran.

The fuzz tests generate values by reflection, so a new message type is covered without a change. They found nothing further, in 20,000
mutations per decoder with seed 1, or in 500,000 with seed 2. They have no coverage guidance.

## Cost

The table is in [docs/security.md](../docs/security.md#cost). One more pair, at 300 requests/s with the optimizing compiler and only 8 s of
warm-up, gave 571 µs per call on shards without TLS and 981 µs with it. That is probably compilation: after 35 s at 2,000 requests/s the
difference is about 30 µs.

Closing the loser of two simultaneous connects sent a TLS alert in mid-handshake, which is the likely cause of a warning at start-up.
A discarded connection now closes its socket without one.
