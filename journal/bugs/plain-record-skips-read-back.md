# A plain record skipped the read-back check

- **Found by** a model-written test on real processes. A record whose constructor escapes `&` read back as `H&amp;amp;M`, and one whose accessor masks a card number was stored masked.
- **Cause.** `StoredJson` did not check records of only strings, integers and booleans, although they can have their own constructor and accessors.
- **Fix.** Such a record is refused if the accessors of its copy return other values. A call that `346f68fe` has left unfinished is not checked.
- **What remains.** The masking accessor. Its copy has another component and equal accessor results, exactly like that of a correct record whose accessor clamps a limit, so no comparison can refuse only one of them. `refusesAPlainRecordWhoseAccessorHidesState` is expected to fail.
- **Cost.** One more decoding of each plain record that is stored or passed. The time was not measured.
- **Tests.** `StoredJsonTest.refusesAPlainRecordThatItsConstructorChangesAgain` and `storesAPlainRecordWhoseAccessorsReturnTheSameValues`.
