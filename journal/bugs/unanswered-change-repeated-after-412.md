# The admin client repeated its own accepted change

- **Found by** a model-written test of the clients. A lift's response was lost, and another operator contained the principal again. The client lifted that containment too, which released a forged payout.
- **Cause.** Its second attempt correctly got 412. It then read the new sequence and sent a third, although its first may have been accepted.
- **Fix.** After an attempt without a result, a 412 makes it read the audit log. If one target has changed twice since the call began, it fails and says so.
- **Cost.** The call also fails if two other changes had one target in that time.
- **Test.** `AdminClientTest.repeatsAnUnansweredChangeUnlessItsTargetHasChangedAgain`.
