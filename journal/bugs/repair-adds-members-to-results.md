# A repair encoded earlier operations' results with members that were added since

**Found by** two model-written tests of the clients, each after a deployment that added a member. A repair undid 20 sales that had read a clean value. Another gave honest buyers other seats of a set.

**Cause.** A repeated operation's result was encoded with the present types. So `{"rate":85,"note":null}` differed from the recorded `{"rate":85}`, and the next operation got its sets in another order.

**Fix.** The tracer sends, with each operation, the shapes of the objects in its recorded result: one hash of the member names for each. If a class's shape is missing there, the shard looks for a subset of its members
that has a recorded shape [at the same path](repair-takes-shape-of-another-class.md), and encodes the result with only those. It uses that JSON only if it reads back the same. The tracer still compares bytes, and map entries are never omitted, so no difference is hidden.

**Rejected.** Omitting what the operation's input lacks would misrepresent the operations from after the deployment. A sort order that ignores default members would reorder existing data.

**What remains.** Each case has a test that is expected to fail.

- After a rollback, the result lacks a null member of the recorded one, unless the input has it, so its readers are undone. The running version knows neither the member's name nor its default, so it cannot prove equality.
- A forged `set` that writes an equal value with another version's members counts as a change, since no shard evaluates it.
- A class keeps its present members if its shape is not among the 32 outermost ones, if `@JsonInclude` or `@JsonUnwrapped` varies its names, or if another class in the value has the same names.
  If the other class has its earlier names, they are used only if the input has such an object. The search covers about 1,024 subsets of a class's members, and all suffixes.
- A class also keeps its present members if it has lost a member too, if a list element has both it and a removed member, or if [none of its paths is recorded](map-entries-exhaust-qualified-shapes.md) and the input has no such object.
- If the recorded result has no object of a class, the input's members are used, even for an operation from after the deployment.

In these cases, a set with the recorded elements still [gets its recorded order](repair-sorts-set-by-other-members.md).

**Cost.** Up to 64 hashes for each operation in a feed or an evaluation, which changes protocol 6 and no stored format. The tracer and the shard scan each result once. An earlier version's result is decoded and encoded several more times.

**Tests.** `AddedMembersTest`, `TracerTest.feedHasTheShapesOfEachOperationsResult`. The expected failures are `TracerTest.readerOfAnEqualValueWithAnAddedMemberSurvives`,
`AddedMembersTest.unchangedResultHasTheRecordedBytesOfALaterVersion`, `omitsTheAddedMembersOfAnyClass` and `keepsAnAddedMemberOfAClassThatALaterRecordedResultLacks`.

A model-written test timed the first version of the fix, `4cee5a96`, in single runs on busy cores. After three classes had gained a member, repairing 10,000 operations took 78 s instead of 14 s. Without a deployment it took 10-15% longer.
