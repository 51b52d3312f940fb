# A refusal for an expired record names no request

**Found by** the simulator, with `--all-repairs --causes --leader-changes`, seed 842005008 on ec03a113.

**Symptom.** A replay was cancelled with "the repair reaches back past retention", although the history covered its selector.

**Cause.** The refusal was right. A pass had stopped a sleeping child request whose first steps were past the retention. Their records expired before the engine read them again,
and before the end of the round, which would have named the request. So neither an operator nor the simulator could tell what the repair lacked.

**Fix.** `CallStore` names the request whose record has expired. The simulator checks that this request is past the retention.

**Test.** `ExpiredRecordTest`. The seed passes on ec03a113 with this change.
