# An open Lift dialog lifted a later containment

- **Found by** a model-written test in a browser, without faults. While the dialog was open, another operator lifted the containment and created a new one. The confirmation lifted that too, and its held payout was delivered.
- **Cause.** The confirmation was bound only to the number of held effects.
- **Fix.** The console reads the audit sequence, compares the containment's `created_at` with the dialog's, and sends the change with that sequence. If the times differ, the dialog loads again.
- **Remains.** The dialog of a resubmission's rate is bound only to its state, so it ends a pause that was set after it opened. No fix was attempted.
- **Cost.** One more call per lift.
- **Test.** "does not lift a containment that was created after its dialog opened" in `review.test.js`.
