# The incident workflow

## Problem

A responder must see what a repair of 2 million requests does before applying it, with pages that answer within 1 s, and without
slowing live traffic. The data is spread over the log groups, a plan's values exist only as a fold, and rules and operations exist only
in the services' code.

## Decisions

| question | chosen | rejected |
|---|---|---|
| Where pages come from | The groups only stream. The coordinator reads the streams once into unlinked files, and a cursor is a file offset. | A cache in each group: it needs a second path for streams, cannot remove the duplicates among exposed queries, and is far from the sign-offs. Rows in the heap: they compete with the tracer. Neither was built. |
| Service, handler and exclusions | Resolved to request ids at creation, limited to 250,000. | Extending the tracer's selector. Only one record of a request names its root call, and an exclusion must follow child requests, which inherit the principal. |
| Rules and operations of a plan | The shard evaluates batches of 1,024 keys on its store, in the background, without locks. | Failing when a shard is down. In an incident a partial preview that names its gap is worth more. |
| Sign-off | One record for a whole category, with the size that the signer saw. | One per effect: a million ids in every checkpoint of the metadata group. |
| Audit | The entry wraps the command in one log record. | A second record, which a crash could separate from the action. |
| Named tokens | The coordinator checks each call. The root token works without it. | A cache in each node, which would delay a revocation. |
| The bound of an apply | The command sends the size that it showed, plus 10% and at least 100. | A default in the API. It was built and reverted: a client that sends no body expects `done`. |

## Measurements

[The admin scans](admin-scans.md) have since made the summary and the explanation faster.

The `script` application with 4 shards and 2 log groups (3 GB heaps), on a shared 32-core machine with a load average of 48 to 69. One run.
100 forged writes were read by 2,000 requests, each of which sent 999 child requests: 2,000,100 members, 299,800 fields and 1,000,000
irreversible effects. The history had about 2 million steps, nearly all of members, and only 2,000 queries. So this does not measure the
100 million steps or the query volume of `full.yaml`.

| call | time |
|---|---|
| Summary: changes, then requests, then exposed | ready after 15.4 s, 30.0 s and 39.5 s; slowest poll 301 ms |
| Page of 1,000 requests, changes, effects, exposed queries or worklist items (5 each) | at most 73 ms |
| Page whose filter matches nothing, which ends at its budget of 250 ms | at most 292 ms |
| Search by principal, key history, a call tree with 999 sends, explain | at most 171 ms |
| Worklist of 1,000,000; sign-off of all by type | ready after 4.3 s; 60 ms |
| Stream of the member ids; CSV of the undone requests with inputs | 0.8 s; 54.6 s |
| One live command every 20 ms, p50 and p99: idle; while the summary was computed | 15.1 and 24.5 ms; 11.0 and 27.3 ms |

## What failed

- The first list of members was quadratic in the fan-out. A child request is described by the step that sent it, and that step was decoded
  once per child. It had not finished its first group after 90 s. Two changes were made together: a cache of 16 large steps, and reading
  the groups at once. The section then took 14.6 s. The changes, which only the second affects, went from 33.1 s to 15.4 s, but the
  load average also fell from 98 to 65.
- I assumed that the shard in a request's id holds its first record. A split moves the key, so every group now reports what it has.
- Resolving a selector to ids hid from the tracer that it reached past the retention, so expired forged requests would have been left
  out silently. The resolver now makes that check.
- The JVM prints warnings on standard output, which put a line about the AOT cache in front of JSON and of new tokens.
- Variants of an ids file as spreadsheets and editors save it: 66 of 80 gave the same ids. Nine were refused with their cause, such as
  a total row. Five had a corrupted id, which the file's parser passes on for the server to refuse by name.

## Open

- Any crash of a shard marks every later list of exposed queries as possibly incomplete, because a stream counts its crashes without times.
- The exposed queries replay the closure a second time: 9.5 s for 2,000 rows.
- The CSV export builds a JSON tree for each row twice, and is the slowest list.
