# Evolvable schemas

## Problem

Every encoding was positional. A new component made old bytes undecodable unless it had `@Since`, no reader could skip one, and two swapped
components of one type decoded without an error. The fix had to leave the records as they are, and add no first-use work to a fence.

## Options

Only the last was built.

| option | verdict |
|---|---|
| `.proto` files and generated classes | Every record would need a second declaration, and two conversions. |
| Jackson with CBOR | It finds serializers and links reflection at the first use, which may be in a fence. It has no limit on the sum of all list elements. |
| Avro | The reader needs the writer's schema, so each connection, log and file would have to carry one. |
| The wire format of Protocol Buffers, through the coded streams of `protobuf-java`, with a schema derived from the record | Chosen. The library parses, skips unknown fields and bounds their nesting. |

A field's number is a hash of its component's name, so no record needed an edit. That has two prices: a tag takes 3 bytes, and a rename, which used to
be free, would now drop the stored value. `SchemaCompatibilityTest` fails on a rename, and `@EncodedName` keeps the old name.

A replica that skipped a component of a command would diverge from its peers. So a component that changes what a command does still needs a new schema version.

## Measured

The machine had a load average of about 65 on 32 cores.

| measurement | positional | evolvable |
|---|---|---|
| `ShardStatus`: bytes, and CPU µs to encode and decode | 57, 0.2-0.4 | 128, 1.8-2.3 |
| `ShardDirective` | 83, 0.6-0.7 | 204, 4.0-5.1 |
| `GroupDirective` | 171, 1.1-2.1 | 402, 8.8-10.9 |
| First use of six message types, CPU ms | 136-183 | 181-205 |
| Slowest of the next 1,000 control messages, CPU ms | 6.6-7.7 | 1.2-1.6 |
| 400 simulator seeds, user CPU s | 114-115 | 103-117 |
| Start of 6 log nodes and 2 shards, CPU s: median (range) of 9 | 19.3 (18.0-19.7) | 19.1 (18.1-19.5) |
| Longest hold of that cluster's first repair, under two clients, ms | 33 (25-43) | 35 (24-65) |

Messages are 200 random values each, in three JVMs per build. The simulator ran three times per build, alternately. The two clusters ran side by side.
The slowest message is faster because a schema now includes all variants of its sealed components.

Seven earlier pairs of clusters had median holds of 45 and 65 ms. The guess was a codec that is first generated in the fence.
The class loading log showed none, and the nine pairs above did not repeat the difference. It was not measured on an idle machine.

At five times the CPU and more than twice the bytes, frequent and bulky messages stay positional.
