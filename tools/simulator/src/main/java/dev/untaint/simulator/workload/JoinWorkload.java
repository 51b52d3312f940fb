package dev.untaint.simulator.workload;

import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.model.placement.Member;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.cluster.ShardNode;
import dev.untaint.simulator.environment.EventQueue;

/** Joins a process at a random time, and usually drains a home process of its service, so that it gets a shard. */
public final class JoinWorkload {
    private static final int MAX_JOINS = 3;
    private static final long REGISTRATION_INTERVAL_MICROS = 1_000_000;

    private final Cluster cluster;
    private final EventQueue events;
    private final Administrator administrator;
    private boolean isRegistering;

    private JoinWorkload(Cluster cluster, Administrator administrator) {
        this.cluster = cluster;
        this.events = cluster.getEvents();
        this.administrator = administrator;
    }

    /** Schedules the joins within the next {@code durationMicros}. */
    public static void start(Cluster cluster, Administrator administrator, long durationMicros) {
        EventQueue events = cluster.getEvents();
        for (int count = events.getRandom().nextInt(MAX_JOINS); count >= 0; count--) {
            events.schedule(
                    events.getRandom().nextLong(durationMicros), new JoinWorkload(cluster, administrator)::joinProcess);
        }
    }

    private void joinProcess() {
        var home = events.drawElement(cluster.getTopology().getShards());
        maintainRegistration(cluster.startJoinedNode(home.service()));
        if (events.drawBoolean(0.7)) {
            long drainMicros = events.drawMicros(50, 1_000);
            administrator.submitAfter(
                    drainMicros, new MetadataCommand.SetMemberState(home.getName(), Member.State.DRAINING));
            if (events.drawBoolean(0.5)) {
                administrator.submitAfter(
                        drainMicros + events.drawMicros(1_000, 5_000),
                        new MetadataCommand.SetMemberState(home.getName(), Member.State.ACTIVE));
            }
        }
    }

    /** A process registers again whenever the metadata group has lost it, as a real one does. */
    private void maintainRegistration(ShardNode node) {
        events.schedule(REGISTRATION_INTERVAL_MICROS, () -> maintainRegistration(node));
        if (!isRegistering
                && node.getProcess().isRunning()
                && !cluster.getDurableState().hasMember(node.getNodeId())) {
            isRegistering = true;
            administrator.submit(new MetadataCommand.SaveMember(node.createMember()), _ -> isRegistering = false);
        }
    }
}
