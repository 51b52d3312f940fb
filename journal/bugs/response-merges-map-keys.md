# A response dropped map entries whose keys compare as equal

- **Found by** a model-written test on real processes. A map from the decimals `20` and `20.0` to 7 and 100 reached the client as `{"20.0":7}`, with status 200.
- **Cause.** Jackson sorts a map by copying it into a `TreeMap`. Only stored values and calls are checked to read back.
- **Fix.** `OutputMapSerializer` sorts the maps of outputs, and keeps the iteration order of keys that compare as equal.
  Jackson passes a member's `@JsonTypeInfo` only to a `StdContainerSerializer`, so the first fix left those maps out. It now is one.
- **Cost.** One more mapper, and an index of each map whose keys are neither strings nor integers. The time was not measured.
- **Tests.** `HandlerOutputTest.responseKeepsMapKeysThatCompareAsEqual`, `responseKeepsSuchKeysInAMemberWithTypeIds` and `annotationsOfMapsApplyToOutputs`.
