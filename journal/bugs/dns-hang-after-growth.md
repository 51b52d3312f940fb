# DNS that hung just after nodes were added was waited for

- **Found by** a model tester, in the fix of [the hanging resolver](dns-outage-fails-admin-calls.md).
- **Symptom.** If DNS began to hang within a minute after the cluster file had gained nodes, `cluster status` took 22 to 32 s, and commands worked only 4.5 to 7.5 s after a log leader's crash.
- **Cause.** Only `HostNameRefresher` gave names to `ClusterResolver`, once a minute, and only those that resolved at that moment.
- **Fix.** The refresher also runs within a second of a change of the file. A name that does not resolve yet, such as that of a pending pod, gets its address from the first successful lookup of any connection.
- **Cost.** One more check of the file's attributes per second and node.
- **Left.** A name that a node has never resolved has no address to fall back on, so its lookup waits for the resolver.
- **Tests.** `HostNameRefresherTest.resolvesAHostAfterTheChangeThatAddsIt` and `ClusterResolverTest.addedHostKeepsTheAddressOfItsFirstSuccessfulLookup`.
