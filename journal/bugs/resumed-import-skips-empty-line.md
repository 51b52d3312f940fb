# A resumed import did not check a skipped line without fields

**Found by** a model's reading of [the check of the skipped lines](resumed-import-relies-on-undone-attempt.md#a-resumption-from-a-later-line), and shown by a test.

**Symptom.** A repair undid an import. Its first line was edited to `"fields":{}`, and a resumption from line 2 succeeded, although an undone import cannot be resumed.

**Cause.** `SupersededFields.parseRow` treated a line without fields as malformed, so its key was not looked up.

**Fix.** Such a line is a row, whose key is checked like any other.

**Test.** `StateCommandTest.undoneImportIsNotResumedFromALaterLine`, with `{}`.
