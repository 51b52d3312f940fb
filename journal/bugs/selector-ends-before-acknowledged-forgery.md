# A selector ends before an acknowledged forgery

**Found by** the simulator, whose invariant then excused it. The model-written report `journal` listed it.

**How it showed.** With monotonic clocks that drift by 5%, a forgery that was acknowledged just before a repair had an id about 0.3 s after the selector's end. The repair
said `done` without it.

**Cause.** The id has the shard's estimate of the cluster time, and the end had the coordinator's. Nothing ordered the two.

**Fix.** A group's leader notes the newest request id while it validates appends. The creation of a repair asks all leaders, ends the selector no earlier, and waits until
that time, so that later commands are not marked. A group that is down, or whose leader is new, counts as ahead by the maximum skew of 1 s.

**Rejected.** Waiting for the maximum skew at every creation costs each repair a second. The streams' id reservations are about a second ahead too.

**Cost.** One call to each group's leader per creation, and a wait of up to 1 s. Commands of the principal during that wait are marked.

**Test.** `SelectorEndTest`. `ExactnessInvariant` no longer has a tolerance.
