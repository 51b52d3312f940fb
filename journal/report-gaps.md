# Gaps in reports, and confirmations

**Problem.** A report computed while a shard was down looked whole and stayed cached. A stream sent status 200 before it knew that a group had
expired. Confirmations acted on what a list had become, not on what was shown.

## Streams

| option | verdict |
|---|---|
| Ask every group first, then stream. | That existed for `exposed`. Gaps that the scan itself finds come too late for the header. |
| A trailer, or a last line. | Browsers do not expose trailers, and a last line breaks clients that expect rows. |
| Spool the compressed parts, then send. | Chosen. Status, headers and a mark on each row are known first. The first byte comes later. |

Refusing HTTP/1.0 would break proxies that use it, so it gets a spool and a length. A response with `Connection: close` on HTTP/1.1 is always chunked.

The 410 for a partly expired repair hid a worse case: a copied stream widens a closure's offsets, and expiry was tested on the widened ones. With a later copy in every
group, no group would have refused. The test now uses the saved offsets.

`requests` as JSON Lines now reads the members' steps: 68 ms instead of 33 for 3,001 members, with the new audit entry (medians of 15, load average about 35).

## Caching

Not caching a section with a silent shard would start a scan at every poll. A time limit would serve a stale gap just after the shard's return. So each call asks
whether a missing shard answers now, and only then discards the section.

## Sign-offs

A category's count cannot say which effects were signed once it grows. A watermark by effect id fails too, since ids are not recorded in order. A repair's own
categories never grow, and stay a count. A resubmission's are stored as ids. A worklist only grows, so its total identifies what was reviewed.

## Explanations

Comparing a write with the value before it would avoid the fold, but is wrong when a forgery is repeated, and `at_least` does not record the value that it saw.
Saving the field with each member would enlarge every closure. So the group folds the writes of each shared field, with a limit, and names none if two are undecided.

## Tokens

A leader lease would need bounds on pauses between the check and its use. The coordinator commits a barrier instead, which concurrent calls share. A status call took
14 ms instead of 11 (medians of 300, same load).
