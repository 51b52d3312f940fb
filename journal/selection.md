# One parser, and selections that can grow

## The problem

The command line and the console each parsed times and files of ids, and they disagreed: a title row, bars or JSON Lines worked in at most one.
Ids that a responder added to a principal became a further condition, so 319 requests and 8 ids gave their intersection. Javalin drops a query
parameter that it cannot decode, so `principal=100%legit` listed everyone. Without `from`, every plan was refused once the cluster was older
than its retention.

## Decisions

| question | options | choice |
|---|---|---|
| Where text is parsed | In the selector itself; in two calls that return RFC 3339 times and lists of ids | The calls. `5h ago` then means one instant for the count, the plan and each page of a search. |
| Large files | The body limit of 16 MiB; gzip | Both clients compress, and the server parses a stream, since an export's row is over 200 bytes. |
| Added ids | Resolve the principal to ids and add them; a component of the tracer's selector | The component. Resolution is limited to 250,000 commands. |
| An id that is added and excluded | The more specific wins; refuse; `include` wins | `include` wins, as the interface says, and the selection names those ids. Neither reading is safe for a file with an excluded handler. |
| A file without a principal | Each client decides; the server does | The server makes the ids the selection, so `--ids-file F --exclude-request-id X` means what it did. |
| No `from` | Each tracer starts at its own coverage; the server fixes one start | The server. Groups would disagree about members, and nobody could be told the start. It is 2% of the retention, at most a minute, after the oldest time, since expiry continues until the repair exists. |
| Unknown parameters | Track those that a handler reads; declare them with the route | Declared, so that a call is refused before it has any effect. |

## What we got wrong

We expected that turning off Jackson's coercion of scalars would refuse every string as a bound. `"max_held": " "` was still read as null,
which is no bound. `StrictNumbers` now reads those members.

The console refused a time without a zone, but took a date alone as midnight, also for the end of a range. The command line refused that.
Both now take the end of the day.

Of 149 generated variants of four sample files, 134 gave the expected ids and none gave other ids. The other 15 were refused: empty files, a header
alone, a NUL, Markdown fences, rows of totals or units, and JSON with comments or trailing commas.

## Unread exports

32 unread exports of values of 800 KB on each log node ended one with a heap of 1 GiB. A bound alone would let a viewer block all searches, so
a call beyond it closes the list that has been stalled longest. With 300 unread exports on each node, containment and search still succeed.
