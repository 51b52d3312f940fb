# A retirement from before the upgrade left a debit without its credit

- **Found by** a model-written test on real processes, in the [fix for retired services](rerun-calls-retired-service.md). A replay kept a transfer's debit, and stopped the new child that credits.
- **Cause.** A retirement of an earlier release has no time. The sender's rerun took that as active, while the child's executor took it as possibly retired.
- **Fix.** The sender decides alone: its new `send` stops it as `not_reproducible`. The child's root call is not checked again, since its shard was upgraded at another time.
- **Cost.** The sender's whole request is removed and listed.
- **Test.** `ReplayedHandlersTest.newSendToAServiceWithARetirementOfUnknownTimeStopsItsSender`.
