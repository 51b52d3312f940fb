# A repair applies an add before the operation that it follows

**Found by** the simulator, in unreleased work. A test then reproduced it on the released tracer.

**How it showed.** The third of three repairs on one field restored 1 instead of 4.

**Cause.** A member's `add` of 0 changed nothing in its own repair, so a later honest `add` survived. The next repair counted that 0 as a skipped write, which kept the
value symbolic, and a symbolic value had no place for an `add` but its base.

**Fix.** A symbolic value [lists adds in order](honest-requests-undone-after-an-operation.md) with the operations.

**Cost.** None beyond that fix.

**Test.** `TracerTest.addThatTwoRepairsKeptStaysBehindAnOperation`.
