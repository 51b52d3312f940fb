# The console hid what a follow-up needs

**Found by** a model that used the console in a browser.

| symptom | cause | fix |
|---|---|---|
| A reconciler's booking was never shown, so a person could book it again. | The console read `reconciliation`, and the server sends `reconciled` and `error`. | It reads those. The CSV and the command have them too. |
| After a resubmit, nothing said that a signed row was open again. | Only the command read the earlier worklists. | The Worklist tab does, and links to each. |
| A sign-off discarded held work unannounced. | The dialog was the same for every status. | It and the row say so. A row has its key and due time, and a release reports an unexpected count. |
| A second apply with a release was accepted, and released nothing. | Only a queued repair compared `release_held`. | A committed one does too. |

**Cost.** Opening a Worklist tab computes the earlier repairs' worklists, and downloads their open rows.

**Test.** `follow-up.test.js`.
