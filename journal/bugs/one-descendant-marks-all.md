# Selecting one descendant marked all of a resubmission's

Found by the model-written report `incident`.

**Symptom.** A request with two children was undone and resubmitted. A repair that selected one of the original children undid the replacements of
both.

**Cause.** New descendants were not paired with the original's, so each stood for all of them.

**Fix.** A new descendant replaces the one that had the same site, which is the chain of sends that leads to it, and the same input. Pairing by site
alone was rejected: if a sibling is not sent again, a forged child takes its site, and would escape the selector. So one with another input still
stands for all siblings with its key and handler, and one without a site for all descendants.

**Cost.** Each step of a resubmitted request records four more numbers for each descendant of its original, in schema version 5. Requests that an
earlier release resubmitted stay unpaired.

**Test.** `ResubmissionCasesTest.marksOnlyTheReplacementOfTheSelectedChild`, `ReplacedIdsTest`.
