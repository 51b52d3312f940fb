# After an abandoned 202, the next call got an old worklist

**Found by** a model-written test of the operator's tools.

**Symptom.** A call for the worklist got 202, and was not repeated. A resubmission then withheld an effect. 10 s later `repair worklist` printed "Open effects: 0 of 0", and exited with 0.

**Cause.** So that a running resubmission cannot starve the callers, each computation was served once, however old it was.

**Fix.** `VersionedSection` compares the version at the start of the computation with the caller's. It discards an outdated result, and computes another.
If that one is outdated too, it is served as incomplete. The response of a sign-off now also says that its summary is incomplete.

**Cost.** While a resubmission changes any worklist, one that takes over 400 ms needs up to two computations for a response, and may be incomplete.

**Test.** `VersionedSectionTest`, of which two tests failed with the earlier rule.
