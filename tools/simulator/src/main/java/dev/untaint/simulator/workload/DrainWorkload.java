package dev.untaint.simulator.workload;

import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.model.placement.Member;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.environment.EventQueue;

/** Drains service processes at random times and activates them again, so that shards are handed over under load. */
public final class DrainWorkload {
    private static final int MAX_DRAINS = 3;

    private DrainWorkload() {}

    /** Schedules the drains within the next {@code durationMicros}. */
    public static void start(Cluster cluster, Administrator administrator, long durationMicros) {
        EventQueue events = cluster.getEvents();
        for (int count = events.getRandom().nextInt(MAX_DRAINS + 1); count > 0; count--) {
            String name = events.drawElement(cluster.getShardNodes()).getInfo().getName();
            long startMicros = events.getRandom().nextLong(durationMicros);
            administrator.submitAfter(startMicros, new MetadataCommand.SetMemberState(name, Member.State.DRAINING));
            administrator.submitAfter(
                    startMicros + events.drawMicros(300, 3_000),
                    new MetadataCommand.SetMemberState(name, Member.State.ACTIVE));
        }
    }
}
