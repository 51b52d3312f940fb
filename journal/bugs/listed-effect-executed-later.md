# A command has more executed and listed effects than emits

**Found by** seed 256 of `RandomIncidentsTest`, one of 300. After four incidents with faults, a command with two equal emits had both executed, and a third effect with that payload on a worklist.
A person who acts on that row pays twice.

**Cause.** Not determined.

**Fix.** None was attempted.

**Test.** `RandomIncidentsTest.listsNoEffectBeyondTheEmitsOfItsCommand`, an expected failure.
