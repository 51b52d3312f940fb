# Turning TLS on invalidated the causes in flight

**Found by** a model-written test. The credit of an executed payout got 400.

**Cause.** Without TLS the key is a public constant, and with it `cause.key`.

**Fix.** The first `tls create` appends its time to `cause.key`. A token with the public key stays valid if its ids and its timestamp precede that time.

**Test.** `CauseTokensTest.tokenWithoutASecretKeyIsValidOnlyForAnEffectFromBeforeTls`.

**Cost.** A client can forge a cause for an effect from before TLS, as it could before. Effects that are emitted after `tls create`, and executed before the restart, still get 400.
