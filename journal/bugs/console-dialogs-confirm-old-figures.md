# The console's dialogs confirm old figures

**Found by** the model-written report `console`.

**Symptom.** The Apply dialog said "0 effects cannot be reversed" when 30 had been executed. The Lift dialog said "0 effects" when 7 were held. A refused sign-off kept its
old count, and a change of the rate started a retry if the resubmission had ended meanwhile.

**Cause.** A dialog used the data with which its button was rendered. Polling keeps an equal button with its first listener, and the preview is cached until someone refreshes it.

**Fix.** `openCurrentConfirmation` reads the state when the dialog opens, and again after a conflict. Apply computes a new preview. The rate is sent with `reviewed_state`,
which the server checks. A plan's lists show the preview's time, and its header says when the plan has outgrown the reviewed preview.

**Cost.** The Apply dialog waits for a new preview, which replaces the one that other users see.

**Tests.** `current-state.test.js`.
