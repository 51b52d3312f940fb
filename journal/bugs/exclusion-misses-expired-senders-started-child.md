# An excluded handler's child is undone if its sender has expired

- **Found by** a model-written test on real processes. **Open**, without a test. No fix was attempted.
- **Symptom.** A command makes a debit and sends a delayed credit. The command passes the retention, and then the credit runs. A repair of its principal that has the command's handler in `exclude.handlers`
  undoes the credit, and the debit stays.
- **Cause.** An exclusion reaches a child through its sender's record, which has expired.
