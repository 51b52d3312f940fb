# A root token that an operator wrote reached the audit log

- **Found by** a model-written test of the operator's tools, with `token revoke SECRET`.
- **Cause.** Only the format of generated tokens was redacted.
- **Fix.** The node's root token is redacted too, also if it is percent-encoded.
- **Test.** `TokenSecretsTest`.
