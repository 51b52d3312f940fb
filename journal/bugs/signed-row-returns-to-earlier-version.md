# A consequence's row is closed when it returns to a version that was signed earlier

**Found by** a model tester on real processes, without a fault.

**Symptom.** A consequence's worklist row returns to a version that was signed earlier. It is closed, although a later sign-off has covered another version. The balance should be 80 in both cases, and no row is open:

- The operator sends a missing credit and signs. A redelivery succeeds, so the operator reverses the credit and signs again. A repair then fails or undoes that delivery. The balance is 0.
- The operator signs an `uncertain_consequence` row whose credit stands. A removal undoes the credit, so the operator sends it and signs again. The removal is then reverted. The balance is 160.

**Cause.** The row's version is a function of the present state, and `WorklistView.isOpen` accepts any sign-off of that version. That the runs on real processes take this path is inferred.

**Proposed fix.** Only the newest sign-off of a row closes it. No fix was attempted, since no tester could have checked it in time.

**Test.** `WorklistViewTest.rowOpensWhenItReturnsToAVersionThatWasSignedEarlier` is expected to fail. It has the first case.
