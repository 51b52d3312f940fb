# `EmbeddedShard.call` returned another value than the handler

- **Found by** a model-written test on real processes. A `ZonedDateTime` lost its zone id, and a field without a getter its value.
- **Cause.** The shard encoded each root call's output for an HTTP client: in RFC 3339, and unchecked.
- **Fix.** An embedded call always has an `inputDigest`, which an HTTP call lacks. The key's owner then writes zone ids. No format changes.
- **What remains.** The field is still lost. Writing it would expose private fields. Refusing it would fail each correct program whose controller only serializes the output, and the shard cannot tell what a controller reads.
  `refusesAnOutputWhoseStateAnEmbeddedCallerWouldLose` is expected to fail. `ServiceClient` and `TestCluster` are HTTP clients, and get no zone ids.
- **Test.** `HandlerOutputTest.embeddedCallerGetsTheZoneIdAndAnHttpClientDoesNot`.
