# A containment released an effect that was tainted later

**Found by** the model-written reports `leads` and `growth`.

**Symptom.** An effect was executed during a containment, and the repair then listed it as irreversible.

**Cause.** A request was found clean while it, or a request whose write it had read, could still read a forged value:

- It was running, or could resume on a shard that was down.
- A callee had outlived its caller.
- A call was in transit, and its caller had timed out or crashed.

**Fix.** A [clearance](../clearance.md) traces the unfinished commands together with the contained principals, and a shard refuses a call whose command has ended.
It replaced a second tracer, which followed the writes of polled commands and missed some of these cases.

**A limit.** If each request writes a field, and then reads what its successor wrote, a forged read at any later time taints all of them. No effect is then ever safe, so all wait until that chain ends.

`growth` also saw one release where members' adds cancelled out in the containment's trace but not in the repair's. See `forged-revert-is-not-held.md`.

**Tests.** `HeldWorkTest`, `DependencyCheckTest`.
