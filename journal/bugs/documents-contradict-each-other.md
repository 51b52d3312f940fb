# The documents contradicted each other, and the build had the wrong version

**Found by** a model-written list of the promises.

**Symptom.** Eleven pairs of statements disagreed, such as those on what a 503 may have written, and on what fails at a graceful stop. The build called itself 0.1.0, whose nodes it refuses.

**Cause.** A change stated its exception in its own page, and left the general statement elsewhere.

**Fix.** Where the exception was a bug, the code was fixed. Otherwise, the general statement names the exception. The version is 0.2.0. There is no cost.

**Test.** None compares the documents. The pairs were compared by reading.
