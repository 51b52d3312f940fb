package dev.untaint.shard.stream;

import dev.untaint.model.step.ServiceCode;
import dev.untaint.model.store.Store;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.environment.Environment;
import dev.untaint.protocol.environment.RemoteClock;
import java.util.EnumMap;
import java.util.Map;

/** What lasts as long as the process, across the {@link SessionScope sessions} of its stream. */
public final class ShardContext {
    /** Differs after each restart or move of the shard. */
    public final long instanceId;

    public final ShardInfo info;

    public final ShardOptions options;
    public final Environment environment;
    public final Store store;
    public final ServiceCode code;
    public final EventQueue events = new EventQueue();
    public final RemoteClock clusterClock = new RemoteClock();
    public final IdGenerator ids;
    public final GroupLink group;

    /** The newest layout that a log node has sent. The threads of handlers read it too. */
    public volatile Topology topology;

    /** Why the log group has stopped, as its last message said; else empty. */
    public String groupStopReason = "";

    /** What fell due up to this time may have run, in entries that the log has lost. It is 0 without a loss. */
    public long lossMillis;

    private final long[] counts = new long[Counter.values().length];
    private long lastMessageId;

    public ShardContext(
            ShardInfo info,
            Topology topology,
            ShardOptions options,
            Environment environment,
            Store store,
            ServiceCode code) {
        this.info = info;
        this.topology = topology;
        this.options = options;
        this.environment = environment;
        this.store = store;
        this.code = code;
        ids = new IdGenerator(info.id());
        group = new GroupLink(environment.network(), info.group());
        // A random start keeps a late answer to an earlier process from matching a question of this one.
        lastMessageId = environment.random().nextLong() >>> 9;
        instanceId = lastMessageId;
    }

    public boolean ownsKey(String key) {
        return topology.followSplits(info.id(), key) == info.id();
    }

    public long getMonotonicMillis() {
        return environment.clock().getMonotonicMillis();
    }

    public long getClusterMillis() {
        return clusterClock.getMillis(getMonotonicMillis());
    }

    /** Returns the time against which child requests and effects fall due. An id's time may be ahead of the clock. */
    public long getDueClockMillis() {
        return Math.max(getClusterMillis(), ids.getLastMillis());
    }

    /** Returns an id for a call, a lookup or a fetch. */
    public long createMessageId() {
        return ++lastMessageId;
    }

    public void schedule(long delayMillis, Runnable task) {
        environment.clock().schedule(delayMillis, () -> events.execute(task));
    }

    public void count(Counter counter) {
        count(counter, 1);
    }

    public void count(Counter counter, long amount) {
        counts[counter.ordinal()] += amount;
    }

    public Map<Counter, Long> getCounts() {
        Map<Counter, Long> result = new EnumMap<>(Counter.class);
        for (Counter counter : Counter.values()) {
            result.put(counter, counts[counter.ordinal()]);
        }
        return result;
    }
}
