# An older version dropped the newer member of a moved object

- **Found by** a model-written test on real processes.
- **Symptom.** After a rollback, a command moved an order to another list and set its tracking code. It got 200, and the order's tax was gone.
- **Cause.** `UnknownMembers` recognizes a type by its members' names. With `@JsonInclude`, these differ between objects of one type.
- **Fix.** The comparison leaves out the names that the annotation has omitted from either value, so the write fails with 422.
- **Failed attempt.** `valueToTree` fails for a serializer that writes a number's text, and the write then dropped all unknown members. A model-written test found that (`keepsMembersAfterARemovalIfASerializerWritesANumbersText`).
- **Cost.** Types that differ only in omitted members count as one, so more such writes fail. Two more decodings if a write removes an object from a value with unknown members. Not measured.
- **Test.** `UnknownMembersTest.reportsAMemberOfAMovedObjectWhoseTypeOmitsNulls`.
