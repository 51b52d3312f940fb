# An effect that an earlier release has repeated is open on two worklists

Found by the model-written report `operator4`, on real processes. It is open, and no fix has been attempted.

**Symptom.** Under schema version 4 or earlier, a request that has paid is undone and resubmitted. After an upgrade, the payment's row has `repeated: false`, although the restored request relies on it.
If a second repair undoes that request, the payment is open on both worklists, the second time as `undone_effect` with an id that was never executed.

**Cause.** Those releases recorded an `unchanged_effect` with the id of the new emit. `Repetitions` takes it for the id of the earlier effect.

**Possible fix.** Map the id to the earlier effect by the original's tree, the type and the payload: in `WorklistParts`, for retained records too, and in the footprint of a later resubmission.

**Test.** None.
