# A log node did not start with an experimental JVM option

**Found by** a model-run tester, in [the new default options](../replay-cpu.md), before any release.

**Symptom.** With `-XX:+UnlockExperimentalVMOptions` among the user's options, the JVM exited: "The unlock option must precede 'G1NewSizePercent'". A `G1MaxNewSizePercent` below 25 failed too.

**Cause.** A default is left out if the user has the same option. That removed the unlock option, and kept the option that needs it.

**Fix.** The two are one default, which is left out if the user sets either percentage.

**Test.** `NodeOptionsTest.logNodeStartsWithExperimentalUserOptions`.
