# A printed list failed with a stale cursor

- **Found by** a model's reading of the code, and reproduced by a model-written test against a mock server.
- **Symptom.** A list with several pages, such as `repair worklist --limit 2000`, ended with 409 `stale_cursor` if it was computed again between two of them.
- **Cause.** `ListOptions` did not handle that status.
- **Fix.** It discards the pages, and reads the first rows of one stream.
- **Failed attempt.** The first fix parsed that stream with the default mapper, which rounded decimals, as a model-written test showed. All lines now go through `AdminClient.parseLine`.
- **Cost.** The audit log lists that stream as an export.
- **Test.** `ListOptionsTest`.
