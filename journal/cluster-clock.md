# The accessors of the cluster time

**Problem.** `ClusterClock` had `getMillis`, which fell back to the local clock, `isReliable`, `getReliableMillis` and `findAgreedMillis`. The later
ones were each added for one bug, and each caller had to know which was safe.

`findMillis` replaces the first three. It is absent until two clocks are heard, so no caller can use a guess by accident.

**Merging `findAgreedMillis` into it does not work.** With two clocks heard, one of which may be wrong, an id needs the earlier time, since an id
from the future escapes a selector. A selector's end needs the later one, since an earlier end hides a forgery. Requiring agreement for
both would stop a restarted leader from granting streams while one metadata node is down and another has a wrong clock.
