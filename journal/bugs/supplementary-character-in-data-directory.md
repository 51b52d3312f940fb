# A character above U+FFFF in the data directory makes a shard rebuild in a loop

**Found by** the model-written report `libraries`.

**Symptom.** The cluster started and acknowledged one command. All later ones got 503.

**Cause.** RocksDB's Java binding passes paths in JNI's modified UTF-8, so it used another directory than the JDK.

**Fix.** A node refuses such a `data_directory` at its start, and names it.

**Cost.** Such a directory must be renamed, or be named through a symbolic link.

**Test.** `ClusterFileTest.refusesADataDirectoryWithASupplementaryCharacter`.
