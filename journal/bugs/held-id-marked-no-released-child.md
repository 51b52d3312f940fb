# The listed id of a released child marked nothing

**Found by** a model-written test of the unchanged product.

**Symptom.** An operator released a held child, then removed it by the id that `new-children` and the worklist show. The selection had one match and the repair was `done`, but the child ran.

**Cause.** A release gives the child a new id. The selection found the held id in the revision, but a selector compared only the new one.

**Fix.** A selector also compares the ids under which the child was sent and last held. The search then reads the release's steps too, to count its pinned writes.
Returning them from `listReplacedIds` was rejected: its callers take the time from the id, and a derived id has none.

**Cost.** One index lookup for each released child that a selector of ids marks.

**Test.** `MarkedChildrenTest.heldIdMarksAPendingOrFinishedRelease`.
