# Non-ASCII arguments were corrupted without a UTF-8 locale

**Found by** a model-written test of the operator's tools.

**Symptom.** Without `LANG`, `find key` found no history for a non-ASCII key, and `sign-off` stored U+FFFD in its note.

**Cause.** The JVM decodes arguments in the locale's charset.

**Fix.** In the `C` or `POSIX` locale, `bin/untaint` runs the incident commands in `C.UTF-8`. In any other charset than UTF-8, as with a locale that is not installed,
`Main` refuses an argument with U+FFFD.

**Cost.** None. Nodes keep their locale.

**Test.** `LauncherScriptTest.replacesAnAsciiLocaleForIncidentCommands`, `MainTest.refusesAnArgumentThatTheLocaleCannotDecode`.
