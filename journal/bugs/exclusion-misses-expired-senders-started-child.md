# An excluded handler's child was undone if its sender had expired

- **Found by** a model-written test on real processes.
- **Symptom.** A command made a debit and sent a delayed credit. The credit ran, and the command passed the retention. A repair of its principal that had the command's handler in `exclude.handlers`
  undid the credit, and the debit stayed.
- **Cause.** An exclusion reaches a child through its sender's record, which had expired.
- **Fix.** With `exclude.handlers`, the resolution marks no request with an ancestor whose root call has expired. The selection names those requests and their handlers, and the repair's status has a warning.
  They do not count as excluded, so a containment still holds their effects.
- **Cost.** A forged child of an expired request now needs `include`, or a second repair without `exclude.handlers`. The stored data cannot tell the two cases apart, and only marking is final.
- **Test.** `ExpiredAncestorTest`.
