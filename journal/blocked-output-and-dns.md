# A blocked standard error, and DNS outages

Both were found by model-written tests on real processes, which pass now.

**Standard error.** SLF4J's simple logger writes on the caller's thread. With a full pipe, a log node's Raft threads blocked while it stayed ready. Logback's asynchronous appender
would fix the logger, but not stack traces or an application's own writes, and users would have to configure another logger. So a started node replaces `System.err` with a bounded buffer.
A crash loses what is in it. The JVM's own warnings, standard output, and the lines before the start has ended still block.

**DNS.** Each connection resolved its host name, and the JVM's cache expired after 30 s. So no election succeeded during an outage. A cache of our own would not cover the
HTTP client that forwards admin calls. The JDK's `sun.net.inetaddr.stale.ttl` does, and was chosen. It covers only names that were resolved once, and a failover connects to new peers,
so a thread resolves all hosts of the cluster file. That test gives all nodes one name, and would not show the difference.

Left: the names of joined processes are in no file, so they are resolved only at the first connection.
A resolver that hangs, instead of failing, blocked one connection attempt per name every 30 s, [until a later fix](bugs/dns-outage-fails-admin-calls.md).
