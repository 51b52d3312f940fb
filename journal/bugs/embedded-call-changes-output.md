# `EmbeddedShard.call` returned another value than the handler

- **Found by** a model-written test on real processes. A `ZonedDateTime` lost its zone id, and a field without a getter its value.
- **Cause.** The shard encoded each root call's output for an HTTP client: in RFC 3339, and unchecked.
- **Failed attempt**, reverted. The key's owner wrote zone ids for embedded callers. A model-written test on real processes showed that `call` then threw for a `ZonedDateTime` with a `@JsonFormat` pattern, and that one in a member of type `Object` was no longer RFC 3339.
- **What remains.** The zone id and the field are still lost. Writing the field would expose private fields. Refusing it would fail each correct program whose controller only serializes the output, and the shard cannot tell what a controller reads.
  `refusesAnOutputWhoseStateAnEmbeddedCallerWouldLose` is expected to fail. `ServiceClient` and `TestCluster` are HTTP clients, and get no zone ids.
- **Related, open.** Stored values and calls between handlers have zone ids. So there, a `ZonedDateTime` whose `@JsonFormat` pattern has none fails with 422. No fix was attempted.
- **Tests.** `HandlerOutputTest.embeddedCallerDecodesFormattedAndUntypedTimes`. `embeddedCallerGetsTheZoneId` and `StoredJsonTest.storesAZonedDateTimeWithAPattern` are expected to fail.
