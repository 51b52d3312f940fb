# A node loads a certificate whose key does not match

**Found by** the model-written report `stress`.

**Symptom.** Every new TLS connection to the node failed, and `tls create` called the file current. A certificate of another authority was loaded too.

**Cause.** Only the subject and the validity were checked.

**Fix.** Loading checks the key with a signature, and a node's certificate against the authorities. A starting node refuses the file, and a running one keeps its previous certificate. `tls create` issues a new one.

**Cost.** One signature and up to three verifications per load.

**Test.** `CertificatesTest.refusesAndRenewsACertificateWithAnotherKeyOrAuthority`.
