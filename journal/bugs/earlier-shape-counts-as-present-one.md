# A repair took the earlier shape of one class for the present shape of another

- **Found by** a model-written test on real processes. `Row(number, note)` gained `label`, and `Seat(number)` gained `note`. A repair then gave honest buyers other seats.
- **Cause.** `AddedMembers.omitFrom` skipped a class if the recorded result or the input had its present shape at any path.
- **Fix.** It does not skip a class at whose own paths the recorded result has an earlier shape, unless that result or the input has the present shape there.
- **Cost.** One more scan of a result whose shapes differ from the recorded ones. The time was not measured.
- **Test.** `AddedMembersTest.omitsAnAddedMemberOfAClassWithTheEarlierNamesOfAnother`.
