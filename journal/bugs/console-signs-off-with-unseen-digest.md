# The console signed off a worklist that it had not displayed

- **Found by** a model's reading of the code, and reproduced by a model-written browser test.
- **Symptom.** **Sign off all** succeeded although the category's digest had changed between the page's last poll and the click. It could so close a reopened row that nobody had seen.
- **Cause.** The dialog fetched the counts and the digest when it opened.
- **Fix.** It sends those of the displayed summary, and fetches new ones only after the server has refused them, which it reports.
- **Cost.** None.
- **Test.** "refuses a sign-off if the displayed worklist has an earlier digest" in `reports.test.js`.
