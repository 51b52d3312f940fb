# After a rollback, a rerun's operation dropped a member

- **Found by** a model-written test on real processes. Invoice lines that version 2 had stored with a tax had none after a replay under version 1.
- **Cause.** A rerun compared only the types of the members that both versions have, and then applied the operation like a live one. A removal also compares their names.
- **Fix.** If the recorded schema is not the present one, the rerun first repeats the operation as a removal does, and stops if that is refused.
- **Cost.** Such an operation is evaluated twice.
- **Test.** `ReplayedHandlersTest.operationThatHadAFurtherMemberStopsTheCall`.
