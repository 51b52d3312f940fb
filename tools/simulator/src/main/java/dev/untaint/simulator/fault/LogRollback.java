package dev.untaint.simulator.fault;

import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.cluster.GroupBackup;
import dev.untaint.simulator.cluster.ShardNode;
import dev.untaint.simulator.environment.EventQueue;
import dev.untaint.simulator.environment.SimulatedStore;

/**
 * A fault beyond the model: all replicas of a log group restart on old or empty disks, and later get their own back.
 * Whatever the group served or acknowledged in between violates an invariant, so it must stop.
 */
public final class LogRollback {
    /** The other nodes have recorded what they saw of the log after this time. */
    private static final long WITNESS_MILLIS = 7_000;

    private static final int MAX_BURSTS = 8;

    private final Cluster cluster;
    private final EventQueue events;
    private final int group;
    private GroupBackup oldDisks;

    /** Copies the disks of a random group within {@code durationMicros}, or keeps empty ones. */
    public LogRollback(Cluster cluster, long durationMicros) {
        this.cluster = cluster;
        events = cluster.getEvents();
        group = events.getRandom().nextInt(cluster.getOptions().groupCount());
        oldDisks = GroupBackup.createEmpty(cluster, group);
        if (events.drawBoolean(0.8)) {
            events.schedule(
                    events.getRandom().nextLong(durationMicros), () -> oldDisks = GroupBackup.create(cluster, group));
        }
    }

    /** Runs the whole fault, under the requests of {@code submitBurst}. All other faults must have ended. */
    public void injectFault(Runnable submitBurst) {
        events.runFor(WITNESS_MILLIS);
        submitBurst.run();
        events.runFor(events.getRandom().nextInt(1, 30));
        GroupBackup completeDisks = GroupBackup.create(cluster, group);
        events.log(() -> "FAULT log group " + group + " restarts on old disks");
        oldDisks.restore();
        for (int burst = events.getRandom().nextInt(MAX_BURSTS); burst >= 0; burst--) {
            if (events.drawBoolean(0.3)) {
                ShardNode shard = events.drawElement(cluster.getShardNodes());
                shard.getProcess().crash();
                shard.restart(SimulatedStore.Recovery.INTACT);
            }
            submitBurst.run();
            events.runFor(events.getRandom().nextInt(100, 2_000));
        }
        events.log(() -> "FAULT log group " + group + " has its disks again");
        completeDisks.restore();
    }
}
