# A callee's output lost state on its way to the caller

- **Found by** a model-written test of the clients.
- **Symptom.** A callee returned an object with a field without a getter. Its caller got 0 for that field, and no error.
- **Cause.** Stored values and inputs were checked to read back, but outputs were not.
- **Fix.** The output of an internal call has the same check, and fails the callee's last step with 422.
- **Cost.** One more decoding of each such output.
- **Test.** `ServiceHostTest.refusesAnOutputWhoseStateItsCallerWouldLose`.
