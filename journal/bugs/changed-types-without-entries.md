# A repair repeated an operation with changed types

- **Found by** a model, in reading: two classes under one member name exchange a member's types, a subtype is renamed with the change, or the value is a JSON scalar.
- **Cause.** A type entry's path had only the enclosing member and the subtype's class name, and an operation on scalars had no entries.
- **Fix.** A member whose path has several types also gets an entry with its whole path, and a subtype's member one with the type id. Every operation with a JSON type has entries.
  The earlier entries stay, so existing records are checked as before.
- **Cost.** 8 bytes per such member in each record of an operation, and 16 for an operation on a JSON scalar.
- **Test.** `ChangedMemberTypeTest`: `exchanged`, `renamed subtype` and `changedScalarTypeBlocks`.
