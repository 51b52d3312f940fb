# A plain record skipped the read-back check

- **Found by** a model-written test on real processes. A record whose constructor escapes `&` read back as `H&amp;amp;M`, and one whose accessor masks a card number was stored masked.
- **Cause.** `StoredJson` did not check records of only strings, integers and booleans, although they can have their own constructor and accessors.
- **Failed attempt**, reverted. Refusing such a record if the accessors of its copy return other values. A resumed child repeats the check for its committed steps.
  In a model-written test on real processes, a transfer that `3f568de5` had left unfinished was therefore `interrupted` after its debit. Skipping the check in replayed steps would be wrong for a handler that had caught the refusal.
- **What remains.** Both cases. The copy of the masked record has another component and equal accessor results, exactly like that of a correct record whose accessor clamps a limit, so no comparison can refuse only one of them.
- **Tests.** `StoredJsonTest.encodesAPlainRecordThatAnEarlierReleaseAccepted` and `storesAPlainRecordWhoseAccessorsReturnTheSameValues`. `refusesAPlainRecordThatItsConstructorChangesAgain` and `refusesAPlainRecordWhoseAccessorHidesState` are expected to fail.
