package dev.untaint.simulator.workload;

import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.model.topology.LayoutChange;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.cluster.ShardNode;
import dev.untaint.simulator.environment.EventQueue;
import java.util.stream.Stream;

/** Adds log groups, services and shards and moves streams at random times, one by one, and cancels a few. */
public final class GrowthWorkload {
    private static final int MAX_CHANGES = 6;
    private static final long RETRY_MICROS = 150_000;
    private static final double CANCEL_PROBABILITY = 0.1;

    private final Cluster cluster;
    private final EventQueue events;
    private final Administrator administrator;
    private boolean isStopped;

    public GrowthWorkload(Cluster cluster, Administrator administrator) {
        this.cluster = cluster;
        this.events = cluster.getEvents();
        this.administrator = administrator;
    }

    /** Schedules the changes within the next {@code durationMicros}. */
    public void start(long durationMicros) {
        for (int change = events.getRandom().nextInt(MAX_CHANGES); change >= 0; change--) {
            events.schedule(events.getRandom().nextLong(durationMicros), this::submitChange);
        }
    }

    /** Submits no further change. The one in progress goes on. */
    public void stop() {
        isStopped = true;
    }

    private void submitChange() {
        if (isStopped) {
            return;
        }
        if (cluster.getDurableState().hasTransfer()) {
            events.schedule(RETRY_MICROS, this::submitChange);
            return;
        }
        administrator.submitAfter(0, new MetadataCommand.ChangeLayout(drawChange()));
        if (events.drawBoolean(CANCEL_PROBABILITY)) {
            administrator.submitAfter(events.drawMicros(1, 1_000), new MetadataCommand.CancelLayoutChange());
        }
    }

    /** Starts the nodes that the change needs. */
    private LayoutChange drawChange() {
        Topology topology = cluster.getDurableState().getTopology();
        ShardInfo source = events.drawElement(topology.getShards());
        int groupCount = topology.getGroupCount();
        if (events.drawBoolean(0.15)) {
            String service = "added" + cluster.getShardNodes().size();
            return new LayoutChange.AddService(
                    service,
                    Stream.generate(() -> cluster.startShard(
                                            service, events.getRandom().nextInt(groupCount))
                                    .getInfo())
                            .limit(2)
                            .toList());
        }
        if (events.drawBoolean(0.4)) {
            ShardNode node =
                    cluster.startShard(source.service(), events.getRandom().nextInt(groupCount));
            return topology.createSplit(source.id(), node.getInfo());
        }
        if (groupCount > 1 && events.drawBoolean(0.8)) {
            return new LayoutChange.MoveStream(
                    source.id(), (source.group() + events.getRandom().nextInt(1, groupCount)) % groupCount);
        }
        if (cluster.getStartedGroupCount() == groupCount) {
            cluster.startGroup();
        }
        return new LayoutChange.AddGroup(groupCount);
    }
}
