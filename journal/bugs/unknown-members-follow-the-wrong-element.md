# An older version swapped or erased the new members of elements

- **Found by** a model-written test of the clients, in five forms. Each got status 200.

| an older version | result | cause |
|---|---|---|
| rewrote a value with a `Set` whose elements have maps | two payees swapped IBANs | The lookup of an element used another element as its template, and fell back to the index. |
| rewrote a `Set` with elements that differ only in the new member | one element and all IBANs were gone | An array whose size changed in decoding was skipped. |
| moved an element to another list | its IBAN was gone | Each array was examined alone. |
| replaced an object with a list's element | the element got the object's IBAN | The member kept its path. |
| rewrote a value with `-0.0` | all new members were gone | `BigDecimal` has no negative zero, so no candidate read back. |

- **Fix.** `ElementMatcher` matches elements by the members that both versions have, and never by index. An unchanged array whose elements it cannot match keeps its stored form.
  If an object has changed or left its path, and an equal one appears elsewhere in the value, the write is refused or deferred, like a change of an element.
  So is a write that removes an object, and adds or changes one with the same member names: a further test moved and changed a payout at once, and it got another's IBAN.
- **An attempt that failed.** The first version let the members follow to that equal object. A model-written test of the fix then deleted one seller and added another with the same bank, who got the IBAN.
- **Cost.** More writes of a version that lacks a member get 422, such as one that moves an element to another list, renames a map's key, or removes one entry of a map and changes another.
- **Test.** `UnknownMembersTest`.
