# A restored TLS cluster accepted causes with the public key

**Found by** a model-written test. Such a token got 200 after `backup restore`, and 400 in the original.

**Cause.** The [fix for turning TLS on](enabling-tls-invalidates-causes.md) took new authorities for the start of TLS. A restore creates them too.

**Fix.** Only `tls create` writes a start time into `cause.key`, and not if `spec.json` says that the cluster was created or restored with TLS.

**Test.** `CertificatesTest.causeKeyHasAStartTimeOnlyIfTheClusterMayHaveRunWithoutTls`.

**Left.** In any other cluster, `tls create` in an emptied `tls/` cannot be told from the first one, unless `cause.key` is kept.
