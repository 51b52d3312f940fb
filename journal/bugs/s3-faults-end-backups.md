# Ordinary faults of S3 hung or ended a backup or a restore

**Found by** a model-written test. A stalled HTTPS upload hung `run`, an outage of 2 s aborted a restore, a 409 was not repeated, and roles did not work.

**Cause.** `HttpURLConnection` cannot close a TLS connection while a write is blocked. The SDK makes three attempts by default, and none after a 409. Its credential sources for roles need modules that were absent.

**Fix.** Apache's HTTP client, 13 attempts with backoff, a retry of 409, and the modules `sts`, `sso` and `ssooidc`.

**Test.** `BackupStoreTest.s3RepeatsAnUploadAfterAConflictAnOutageAndAStall`, which has no TLS, and `hasTheClientsOfTheDefaultCredentialSources`.

**Cost.** More jars. An unreachable store is reported after 30 to 60 s.
