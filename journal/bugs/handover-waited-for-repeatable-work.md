# A stop, a drain and a split waited for work that the next owner could repeat

- **Found by** the model-written reports `record`, `leads`, `growth` and `journal`: SIGTERM made a shard unavailable for 9-18 s while an effect or a long command ran, and a split
  never ended while children slept or effects were slow.
- **Cause.** `GracefulStop` and `KeyHandover` each had a rule of their own, and both waited without limit for effect attempts and for the roots of keyed commands. After 10 s a stopping
  process refused all calls, and kept its stream.
- **Fix.** `HandoverRule` is the one rule. Effects and keyed roots get 5 s, in which the shard serves; the forwarder then resends a keyed root. A command without a key is waited for
  while the shard serves, for 30 s in a stop. The last attempt of a stop holds calls for up to 8 s, which is below their timeout.
- **Cost.** A member of `Refused`. Effects can be delayed by a handover, and one whose attempt takes over 5 s is repeated. A stop can take 80 s, where it took 45 s.
  A keyed command that outlasts the 5 s resumes on the next owner's code.
- **Limit.** A command without a key cannot move, so a stop fails it after those 30 s.
- **Test.** `LongWorkHandoverTest`.
