# While DNS hung, every `/v1/status` failed

- **Found by** a model-run tester, with a DNS server that dropped all queries.
- **Symptom.** 503 after 30 s on each log node, while commands worked.
- **Cause.** The JVM keeps a stale address, but refreshes it every 30 s on the thread that connects. That took the resolver's 10 s, so the attempt's 800 ms had passed, and the next replica's name hung too.
- **Fix.** `ClusterResolver` is installed through the JDK's `InetAddressResolverProvider`, so it covers HTTP, Raft and the transport. It refreshes a host of the cluster file on another thread, and waits 250 ms for that.
  A later result serves the next refresh. An application's own provider becomes its delegate.
- **A first attempt failed** on the real system: the resolver learned addresses only from its own lookups, but the JVM had cached them during the node's start. `HostNameRefresher` now gives it those.
- **Rejected.** A refresh of all names before they expire: 1,800 nodes would send 100,000 queries per second. The same bound for all names: a handler could get an address of last week from a resolver that is only slow.
- **Cost.** If a lookup takes over 250 ms, a moved node is found up to 30 s later.
- **Left.** An embedded shard's JVM is the application's, and the names of joined processes are in no file. Those connections still wait for the resolver once per name and 30 s.
- **Test.** `ClusterResolverTest`.
- **Expected failure.** `EmbeddedDnsTest` shows the embedded shard's lookup. That of a joined process has no test.
