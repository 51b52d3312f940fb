# Calls to services outside Untaint

**Problem.** `callOverHttp` fails if the receiver is not tracked, so a handler could not ask a service that has not moved yet.

| choice | rejected | why |
|---|---|---|
| The step that ends with the call records the request, and is durable before it is sent. | Recording it with the response | A crash would hide a request that has left. |
| The client belongs to an `ExternalService`, and gets a copy of the recorded request. | A lambda at each call | It could capture a tainted value that no comparison sees. |
| A replay compares the bytes with those of the original's rerun. | The step's digest | An attacker chooses the value, and the digest has 32 bits. |
| A lost response is requested again. | At most once, like `callOverHttp` | Each crash would interrupt a child request, and a graceful stop waited 30 s for a hanging service. |

The engine and the tracer did not change: the response is the reply of an `EXTERNAL` suspension. Neither the simulator nor the oracles model such calls.
`ExternalCallTest` covers them in a real cluster.
