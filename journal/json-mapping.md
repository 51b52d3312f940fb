# JSON that reads back equal

**Problem.** One Jackson mapper read clients' input and stored values. It turned a misspelt `long` member into 0 and `1` into an enum
constant, wrote map keys that it refused to read, and wrote sets in an order that depends on the JVM. Tables of inputs and seeded round
trips (`InputJsonTest`, `ValueCodecTest`) found more: `1e400` and `1e100` seconds were accepted, and the map keys `1` and `01` merged.

| decision | rejected | why |
|---|---|---|
| A strict reader for clients, and a lenient one for all that services wrote | One strict reader | A deployment that adds a primitive member could not read stored values or pending children. |
| A missing primitive is an error | An unknown member is an error | Unknown members are documented as ignored, and an omitted `long` would still be 0. |
| Checks by token and type | Map the input, write it again and compare | Constructors that normalize would fail. |
| Sort a set by its elements' JSON | `ORDER_SET_ELEMENTS` | It needs `Comparable` elements, and most records are not. |
| Read each stored value back before it is written | A check of the type | `Object`, subclasses and custom serializers depend on the value. Records of scalars skip it; for other types it costs one more parse, which was not measured. |
| Store an unpaired surrogate as WTF-8 | Refuse it | An operation that truncates a string could then fail during a committed repair. |

**Wrong guesses.** Jackson 3.3.0 writes an unpaired surrogate in a member name as an escape that its parser refuses, so the reader
unescapes it first. A key deserializer could not see the map that it fills, so merged keys are found by counting members. The JDK's HTTP
client sent the principal `zoë` as `zo?`, so `ServiceClient` refuses it.
