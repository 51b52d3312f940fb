# The audit entry of a refusal stores a secret

**Found by** a model-written test of the fixes.

**Symptom.** Viewers could read an unquoted value of a malformed `application_settings` in the audit log, and the secret that `token revoke` got in place of a name.

**Cause.** The entry had the JSON parser's message, which quotes the input. A revocation submitted its name unchecked.

**Fix.** The entry says only "malformed JSON body"; the caller still gets the whole message. `RefusalAudit` redacts text with the format of a generated token, and
a revocation of such a name is refused before its command, unless a token has that name.

**Cost.** A refusal's entry also hides other runs of 64 or more hexadecimal digits. A root token of another format is not recognized. Existing entries are unchanged.

**Test.** `AuditedCallsTest.entriesOfRefusalsOmitSecrets`.
