# The console said other things than the command and the API

**Found by** a model that used the console in a browser. Its tests had no second repair beside a held child, and no shard that stopped between plan and apply.

| symptom | cause | fix |
|---|---|---|
| A plan showed the held children of all repairs. | It read the status's `findings`, which serve the confirmations. | It reads the summary's `new_children`, like the command. |
| Released work was shown as held. | A report has each status as of the commit. | The console and the command say so, and Summary reads what is still held from the worklist. |
| A revert "undid 0 requests", and called forged ones honest. | No page read `restored_requests`. | The header, Summary and the dialog say what it restores. The reverted repair links to it. |
| Now failing was a count without rows, and the dialog omitted it. | No row said so. | `responses` has `newly_failed`, also as a filter. |
| Incomplete counts of honest requests and lost replies looked complete, also in the dialog and in the summary's export. | Each place named the sections whose gaps it read. | All five are read. |
| `may_have_other_id` and `skipped` were not shown. | They were newer than the page. | The row and the release dialog show them. |
| The worklist counted held children as effects. | One total. | Two. |
| A refusal cleared the release's checkbox. | A checkbox had no initial value. | An optional one keeps it. A confirmation must be given again. |
| A stale sign-off of one row failed on each retry. | The dialog kept the old digest. | It asks for a new review. Taking the new digest silently would sign an unseen row. |
| The notice of a restarted list disappeared. | The next load of the list dropped it. | It is saved with the position. |

Also: Overview names processes that are down, and has no count for a cancelled plan. A resubmit has no Revert. A blocked trace shows its step. The next steps appear only if they are due.
Export has `external-calls` and `orphans`.

**What remains.** No list says which kept requests are corrected: that depends on calls in all log groups, and `replayed` is streamed by group.
The page of a held child does not link to the id under which it ran after its release. Some of the server's texts say "1 effects".

**Cost.** The Summary of a repair that held work, and the Apply tab of one that is done, compute its worklist. A row of `replayed` or `responses` has 21 more bytes.

**Tests.** `replay.test.js`, `follow-up.test.js`. The flags of a restored cluster and of expired records, and two refusals, are inserted into the server's responses there.
