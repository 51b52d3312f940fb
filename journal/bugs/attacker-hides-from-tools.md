# An attacker could hide from the responder's tools

**Found by** the model-written report `libraries`. A principal that starts with `-h` could not be contained. A number of 1,000 digits broke the CSV export of a whole repair. Long, distinct member names
stalled an export for minutes.

**Cause.** Three library defaults. picocli takes a value that resembles an option for one. `BigDecimal.toString` can have more digits than the parser had accepted. Jackson keeps member names in a table that each parser copies.

**Fix.** `--principal` and `--field` take any value, and `--principal` also `--`, which a model-written test of the fix found still refused. The mappers of a node's own rows, and the client's, permit longer numbers and keep no names. Bodies of admin calls keep the strict defaults.

**Cost.** `--principal` without its value now takes the next option as the principal, which `contain` and `repair plan` refuse as unknown.

**Tests.** `OptionValueTest`, `LargeRowsTest.readsTheRowOfTheLongestNumber`, `LargeRowsTest.retainsNoMemberName`.
