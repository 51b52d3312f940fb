# Canonical JSON for stored values

**Problem.** Stored bytes depended on accessors, annotations and the declared members. An added member changed the bytes and the order of sets,
and a repair guessed the recorded version's encoding from the shapes of its results. Each guess left a case with a wrong value.

**Invariant.** Stored bytes depend only on an object's field values. A write or a repair that could change other bytes is refused.

| decision | rejected | why |
|---|---|---|
| Only field values and operations' arguments are canonical | Also inputs, payloads and outputs | Their receiver may have its own type. Their bytes are unchanged, so pairing and resumption compare them as before. |
| The marker is one trailing space | A prefix or a wrapper | The value stays valid JSON for reports. Scalar types have no marker, since their bytes are unchanged. |
| A reader and a writer over fields, with Jackson for scalars, map keys and type ids | Jackson's bean modifiers (not tried) | An unchanged object is written back verbatim, which needs its source text. |
| Each `Op.Apply` records the hashed member names of its type, 8 bytes each | A schema table per deployment | No further table, retention rule or lookup in the tracer. |
| A repeated write takes the format of its recorded op (`StepContext.findRecordedWrite`) | Comparing old and new JSON as trees | Accessors, formats and type ids differ. Comparisons stay byte equality. |
| A write over an old value with an unknown member is refused | Copying the member | It has the accessors' mapping, which a later version would misread in a marked value. |
| A class's own serializer counts only if it writes a scalar that reads back equal | Refusing classes without `equals` | Their fields can be stored. |

**Costs.** Sets of objects are sorted by their sorted members, so their order can change at the first write after the upgrade. Setters no longer run,
so one that builds a `transient` index leaves it unset. An added member is null despite an initializer. A primitive that becomes boxed reads its 0 as null.

**Checked.** `CanonicalHistoryTest` runs 1,000 seeded histories over four versions against a model without a codec, and repeats all their operations in the last
version. Added members never block the repair. With rollbacks it has the model's bytes or is blocked, and it fails if the recorded schema is ignored.

**Speed.** The last of five rounds of 250 ms, on three cores of a busy machine. The times were still falling, so measure them again with JMH.
Records of scalars have lost the `PlainJson` fast path, and are now read back.

| value | verified write, before and after | read | bytes |
|---|---|---|---|
| a record of three scalars | 0.16 and 8.5 µs | 0.18 and 3.3 µs | 39 and 40 |
| a set of 100 such records | 221 and 755 µs | 288 and 343 µs | 4,151 and 3,491 |

## What is left

1. Replay's `KeyView` must implement `findRecordedWrite`, or a write that `4a12fc92` recorded is not reproduced. It must repeat an `Op.Apply` with a schema through
   `reapplyWithSchema`, and one without through `reapplyOperation`, as `CleanValues` does. Wrappers of `Operations` must forward `getSchema`.
2. Operations that earlier releases recorded still run through `AddedMembers`, `RecordedSetOrder` and `UnknownMembers`, with their known issues and expected failures.
   Add a finding and a confirmation for each field whose repair repeats a JSON operation without a schema, which also covers the hash order of `346f68fe`.
   Then delete the first two, `PathTypes`, `DeclaredMembers`, `ObjectShapes`, `ArrayDigests` and `OperationCall.resultShapes`.
3. Sends, emits and calls still use `ReadBackComparison` and `InitializerCheck`, with their known issues. Compare the canonical JSON of the value and of its copy instead,
   except in a repeated step. The output of `EmbeddedShard.call` is unchanged too.
4. No test resumes a request of `4a12fc92` with a JSON field in a cluster, or repairs a field with operations in both formats. The simulator has no JSON fields.
5. The schema has names only. It misses a changed member type, and subtypes or classes under one member name share their entries.

This commit compiles only after `git apply journal/canonical-json.patch` and the formatter. Then delete that file and this paragraph.
