# A callee's output lost state on its way to the caller

- **Found by** a model-written test of the clients.
- **Symptom.** A callee returned an object with a field without a getter. Its caller got 0 for that field, and no error.
- **Cause.** Stored values and inputs were checked to read back, but outputs were not.
- **Fix.** An output that reads back without some of its state fails the callee's last step with 422.
- **Failed attempt.** The check of stored values, which also requires the same JSON from the copy. A model-written test showed that it refuses a set in a `Collection` member, an untyped set of records,
  and a class that is only serialized. The inputs of calls had the last two refusals too, and now have the same check as outputs (`passesCallInputsAndOutputsThatLoseNoState`).
- **Cost.** One more decoding of each such output.
- **Test.** `ServiceHostTest.refusesAnOutputWhoseStateItsCallerWouldLose`.
