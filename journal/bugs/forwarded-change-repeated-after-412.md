# The admin client repeated a change that a forwarding node had retried

- **Found by** a model-written test of the clients, on real processes. The coordinator committed a lift, and paused. Another operator contained the principal again. The first call lifted that containment too, which released a held payout.
- **Cause.** The forwarding node tried the new coordinator, and relayed its 412. The client had made no retry of its own, so it skipped [its check of the audit log](unanswered-change-repeated-after-412.md).
- **Fix.** A node that attempts a change more than once adds the header `Untaint-Retried`, which the client counts as its own retry. A check after every 412 was not tried: it would fail concurrent changes without any fault.
  A second model-written test showed the same for the console, which sent no `Untaint-Audit-Sequence`. It now does so when it lifts or narrows a containment, or changes a resubmission's rate, and shows a 412 without repeating the call.
- **Second fix.** A forwarder repeated changes without the header too, and a containment reverted a later lift that way in 1 of 2 runs. It now answers 503 once an attempt may have been proposed:
  that attempt had connected and got no response, or its response has `Untaint-Submitted`. Adding a sequence of its own would give 412 to clients that never asked for it.
- **Cost.** One more read of the audit log in that case.
- **Test.** `ForwardedChangeTest`, and "does not lift a containment that was created after the lift was sent" in `review.test.js`.
