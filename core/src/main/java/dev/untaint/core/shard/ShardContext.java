package dev.untaint.core.shard;

import dev.untaint.core.cluster.Environment;
import dev.untaint.core.cluster.RemoteClock;
import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.cluster.Topology;
import dev.untaint.core.store.Store;
import java.util.EnumMap;
import java.util.Map;

/** What lasts as long as the process, across the {@link Session sessions} of its stream. */
final class ShardContext {
    final ShardInfo info;

    final ShardOptions options;
    final Environment environment;
    final Store store;
    final FeedStore feedStore;
    final ServiceCode code;
    final EventQueue events = new EventQueue();
    final RemoteClock clusterClock = new RemoteClock();
    final IdGenerator ids;
    final GroupLink group;

    /** The newest layout that a log node has sent. The threads of handlers read it too. */
    volatile Topology topology;

    /** Why the log group has stopped, as its last message said; else empty. */
    String groupStopReason = "";

    private final long[] counts = new long[Counter.values().length];
    private long lastMessageId;

    ShardContext(
            ShardInfo info,
            Topology topology,
            ShardOptions options,
            Environment environment,
            Store store,
            Store feedStore,
            ServiceCode code) {
        this.info = info;
        this.topology = topology;
        this.options = options;
        this.environment = environment;
        this.store = store;
        this.feedStore = new FeedStore(this, feedStore);
        this.code = code;
        ids = new IdGenerator(info.id());
        group = new GroupLink(environment.network(), info.group());
        // A random start keeps a late answer to an earlier process from matching a question of this one.
        lastMessageId = environment.random().nextLong() >>> 9;
    }

    long getMonotonicMillis() {
        return environment.clock().getMonotonicMillis();
    }

    long getClusterMillis() {
        return clusterClock.getMillis(getMonotonicMillis());
    }

    /** Returns the time against which child requests and effects fall due. An id's time may be ahead of the clock. */
    long getDueClockMillis() {
        return Math.max(getClusterMillis(), ids.getLastMillis());
    }

    /** Returns an id for a call, a lookup or a fetch. */
    long createMessageId() {
        return ++lastMessageId;
    }

    void schedule(long delayMillis, Runnable task) {
        environment.clock().schedule(delayMillis, () -> events.execute(task));
    }

    void count(Counter counter) {
        count(counter, 1);
    }

    void count(Counter counter, long amount) {
        counts[counter.ordinal()] += amount;
    }

    Map<Counter, Long> getCounts() {
        Map<Counter, Long> result = new EnumMap<>(Counter.class);
        for (Counter counter : Counter.values()) {
            result.put(counter, counts[counter.ordinal()]);
        }
        return result;
    }
}
