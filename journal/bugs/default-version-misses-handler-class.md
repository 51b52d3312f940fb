# The default version missed a change of a handler's class

- **Found by** a model-written test on real processes. A sale from before a fee was replayed with that fee, and needed no confirmation.
- **Cause.** Without a `version`, the name was the checksum of the one class file that calls `Service.named`. Two builds that differed only in another class had one name, so today's handler counted as that of the time.
- **Fix.** `CodeChecksum` also covers the classes of the handlers, and all classes that these refer to, transitively, except the JDK's and Untaint's.
  A checksum of the whole jar was rejected: an earlier version in that jar would get the present one's name, and a helper in another jar would still be missed.
- **Cost.** A service without a `version` reads those class files when it is built. Its name changes at the upgrade unless it uses only one class, so a replay of earlier calls needs `--allow-other-code`.
- **Test.** `CodeChecksumTest`.

## What is left

The checksum misses settings, resources, and code that a handler reaches only through an injected object or reflection. Only an explicit `version` covers those.
`ReplayedHandlersTest.defaultVersionCoversInjectedCode` is expected to fail.

No default name can close this. In that test both services have the same class files, and differ only in an object that a handler captures, as with a setting, an environment variable or a file that it reads.

| option, by reading | why not |
|---|---|
| Hash the captured objects' values | They include ports, clients and counters, so the processes of one deployment would get different names, and a name would depend on secrets. |
| Add the captured objects' classes | It misses settings, and lambdas of one class. |
| Treat every default version as other code | That is sound, but each replay of a service without a `version` would need `--allow-other-code`, and a confirmation that is always asked tells nothing. |
