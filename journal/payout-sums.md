# Checking that the money adds up

**Problem.** The simulator compared statuses with the oracle's, and both could be right while a person who follows the worklists pays twice or never. No check knew what a row asks for.

**Options.** The simulator has no admin API, so its operator would act on rows that the check itself derives from the records. Most of the bugs were in the rows that the product derives.
So `RandomPayoutsTest` uses a cluster in one JVM. It needs no oracle: each emit is also added to a field, which every repair corrects.
Its operator knows only the rows and the bank, and releases a row or settles it by hand.

**A wrong guess.** The first version had 7 repairs, two equally busy keys and no repeated commands. It passed 59 seeds on the fixed code, and all 8 on `76ec455c` too, so it showed nothing.
With 10 repairs, longer outages, new runs, and a check that a row without `outcome` has reached the bank, `76ec455c` fails 4 of 8 seeds. The fixed code passed 16.

**Not covered.** Delayed effects, held children, `release --changed`, expiry of closures, and faults of nodes. Threads are real, so a seed fixes the operations but not their timing.
