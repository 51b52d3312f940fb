# The request search refused its own cursor

**Found by** a model-written test of the fix that [added new children to searches](searches-omitted-new-children.md).

**Symptom.** A page of `GET /v1/requests` that ended at a new child had a `next_cursor` that got 400. With 2,400 new children, `find requests --output` failed.

**Cause.** Such a cursor has bit 62, and so 19 digits. The parser accepted 18.

**Fix.** This cursor may be any `long` that is not negative. Other numbers keep their limit, since callers add to them. It has no cost.

**Test.** `NewChildSelectionTest` reads the search in pages of one row.
