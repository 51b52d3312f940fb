# The context in one header

An application's own HTTP client has to carry a request's context to another service, and no client may supply a context.

| option | verdict |
|---|---|
| Encode the context (id, principal, epoch, call path) in the header, and sign it. | Rejected on paper. A call's reply carries as much as its request: the epoch, the under-repair flag, a query's restart, and a later confirmation that reads are durable. All that would need a response header, which every controller and client must pass back, and forgetting it would be a silent wrong answer. It also needs a key on every shard, and a defence against replay. |
| The header is a random ticket. The receiver redeems it at the waiting handler, which makes an ordinary call. | Built. The shard protocol gained one step result, `Await`, and nothing else. A lost header is detected, because the ticket is never redeemed. |

The price is two more round trips per call, which was not measured. Services that need the speed use `context.call`.
