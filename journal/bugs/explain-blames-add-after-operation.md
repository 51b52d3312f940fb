# An explanation blames an add that applies

**Found by** a model-written test of the fixes.

**How it showed.** After a surviving operation, `explain` named an add that applies instead of the read that differed, and the report counted the add's field as one that tainted the request.

**Cause.** Reports do not evaluate operations, and took each observation of an unevaluated value for a proven difference.

**Fix.** In `explain`, such an observation proves nothing. The count of tainted requests assumes that such an add applies.

**Cost.** If a request has read two unevaluated values, and nothing else differs, `via` is null. The count still includes a member's equal read of such a value.

**Test.** `LinkSearchTest.addAndEqualReadAfterAnOperationAreNotBlamed`.
