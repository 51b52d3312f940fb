# A forged child request that was sent before the retention is not selected

**Found by** the model-written report `core`.

**How it showed.** A forged child request was sent with a delay that exceeded the retention, and ran 6 s before a repair by principal. The repair marked nothing.

**Cause.** The default start of a selector was compared with the time of a request's id, which for a child is the time of its `send`.

**Fix.** Against the default start, a child request counts from its first step, as it already did for the retention. An explicit `from` still compares the id.

**Cost.** A child that started in the first second after the default start is left out, since the retention check allows for that much clock skew.

**Test.** `DefaultStartTest`.
