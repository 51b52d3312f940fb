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
| A repeated write keeps an earlier release's recorded bytes if they read as its value, and is otherwise a new write | Comparing old and new JSON as trees, or copying unknown members by their paths | Accessors, formats and type ids differ. Comparisons stay byte equality. |
| A write over an old value with an unknown member is refused | Copying the member | It has the accessors' mapping, which a later version would misread in a marked value. |
| A class's own serializer counts only if it writes a scalar that reads back equal | Refusing classes without `equals` | Their fields can be stored. |
| A repair that repeats an operation without a schema needs a confirmation, and its plan names the fields | Inferring the recorded members from the result's shapes | Each inference left a wrong case. The fold counts a field once it has made such an operation symbolic, also if its request joins the closure later. |
| A passed value is compared with its copy field by field, after `equals` | Comparing their canonical JSON | That refuses classes that are never stored, such as subtypes without a type id, and cannot name the field. |
| A resumed call does not check its recorded values again | Checking always | A child that an earlier release had left unfinished was interrupted after its debit. A handler that had caught a refusal then diverges, so it runs once more with the checks. Whether a record has a seed does not tell the releases apart. |
| An embedded shard returns canonical JSON if the response does not read back, and the node that took the call converts it for any other caller | A flag in the request | A replay would need it in the record. A marker in the input would let a client ask for private fields. |

**Costs.** Sets of objects are sorted by their sorted members, so their order can change at the first write after the upgrade. Setters no longer run,
so one that builds a `transient` index leaves it unset. An added member is null despite an initializer. A primitive that becomes boxed reads its 0 as null.

**Checked.** `CanonicalHistoryTest` runs 1,000 seeded histories over four versions against a model without a codec, and repeats all their operations in the last
version. Added members never block the repair. With rollbacks it has the model's bytes or is blocked, and it fails if the recorded schema is ignored.

`StoredJsonValuesTest` opens data that `4a12fc92` wrote, resumes its child request, and removes and replays on fields with operations in both formats.

**Speed.** JMH 1.37, three forks of each build in turn, each with 6 s of warm-up and 1.5 s of measurement, on three cores of a machine with a load of 60 on 32. Times are the range of the forks' means, in µs.
The benchmark called `ValueCodec.encodeVerified`, `ValueCodec.decode` and `StoredJson.encodeCallInput`, and is not in the repository.

| value | operation | `4a12fc92` | now |
|---|---|---|---|
| a record of three scalars | verified write | 0.11-0.12 | 0.37-0.45 |
| | read | 0.11-0.15 | 0.72-0.84 |
| | call input | 0.10-0.12 | 0.22-0.26 |
| an order with an enum, an instant, a map and five lines with decimals | verified write | 7.9-9.7 | 12.7-17.0 |
| | read | 5.2-7.8 | 8.4-10.0 |
| | call input | 7.4-8.5 | 7.2-9.6 |
| a set of 100 of those records | verified write | 141-163 | 110-122 |
| | read | 64-81 | 54-67 |
| | call input | 153-164 | 149-171 |

The first version took 8.5 µs for the small write, without JMH. It wrote each value three times, built a string and a sorted map for each object, hashed schema entries that only a repair
needs, and asked Jackson for each name, scalar and type id. These were removed together, so their single gains are not known. A flat record is now verified by its constructor alone.
The small record stays slower: `4a12fc92` never checked it, and read it with `PlainJson`, which keeps no sources. The effect on a whole request was not measured.

## Member types

With names alone, a `List` that became a `Set` gave a repeated operation another order, a `long` that became a `Long` read its 0 as null, and a member that no longer parsed
made the operation fail as if by its own choice. Each gave a wrong value without notice.

| decision | rejected | why |
|---|---|---|
| One more entry per member of the value and the argument, with its path and declared type | The type in the name's entry | A changed type would look like an added and a removed member, and old records would need a second format. Now they only lack entries. |
| | One digest of all types | It cannot be computed once a member is removed. |
| Any changed type blocks, before the operation runs | Only the members that it writes, or only other encodings | Its reads change too, and a widened integer overflows elsewhere. |
| Records without type entries need `allow_legacy_operations` | Repeating them as before, which was built first | That left a wrong value of which nobody was told. The confirmation names the fields, for one retention after the upgrade. |

A record with n members grows by 8(n + 2) bytes, and by 8 for each member of its argument. The effect on throughput was not measured.

## What is left

- Records up to 0.3.0 lack [three kinds of type entry](bugs/changed-types-without-entries.md). An operation without a JSON value or argument has no schema.
- The operations of a failed step have no schema, so repeating an earlier release's needs no confirmation.
- A forged write of an equal value over an earlier release's bytes taints its readers.
- A replay does not reproduce an earlier release's request whose passed value is now refused, or whose embedded output is now canonical.
  A test of that showed something worse for sends, emits and inputs: the record was not checked, but the rerun was, so it failed with 422 after its earlier steps. A refusal that the original did not have now stops the request.
  `ReplayedHandlersTest.rerunsACallWhoseSentValueIsNowRefused` is expected to fail.
- The simulator has no JSON fields.
