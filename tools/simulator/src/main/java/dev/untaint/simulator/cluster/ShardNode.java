package dev.untaint.simulator.cluster;

import dev.untaint.model.id.NodeIds;
import dev.untaint.model.placement.Member;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.shard.Shard;
import dev.untaint.shard.host.ShardHost;
import dev.untaint.simulator.environment.Envelope;
import dev.untaint.simulator.environment.MachineClock;
import dev.untaint.simulator.environment.SimulatedDisk;
import dev.untaint.simulator.environment.SimulatedNetwork;
import dev.untaint.simulator.environment.SimulatedProcess;
import dev.untaint.simulator.environment.SimulatedStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * The home machine of a shard, or that of a joined process. A replacement can start while the previous process still
 * runs and takes requests.
 */
public final class ShardNode implements Node {
    private final Cluster cluster;
    private final ShardInfo info;
    private final MachineClock clock;
    private final List<Instance> instances = new ArrayList<>();

    /** One process of the machine. */
    public record Instance(int nodeId, SimulatedProcess process, ShardHost host, SimulatedDisk disk) {
        /** Returns the home shard, which a process hosts unless it is drained. */
        public Shard shard() {
            return Objects.requireNonNull(host.findShard(nodeId));
        }

        /** Returns the store of the home shard. */
        public SimulatedStore store() {
            return disk.getStore(nodeId);
        }
    }

    ShardNode(Cluster cluster, ShardInfo info) {
        this.cluster = cluster;
        this.info = info;
        clock = cluster.createClock();
        startReplacement();
    }

    /** Starts a process with an empty disk, whether or not the previous one has ended. */
    public void startReplacement() {
        startInstance(new SimulatedDisk(cluster.getEvents()));
    }

    private void startInstance(SimulatedDisk disk) {
        SimulatedProcess process = new SimulatedProcess(cluster.getEvents(), clock);
        ShardHost host = new ShardHost(
                createMember(),
                cluster.getTopology(),
                cluster.getOptions().shardOptions(),
                cluster.getNetwork().createEnvironment(info.id(), process),
                cluster.createServiceCode(process),
                disk,
                _ -> {});
        if (NodeIds.isShard(info.id())) {
            host.addHomeShard(info, disk.openStores(info.id()));
        }
        Consumer<Envelope> onMessage = envelope -> host.onMessage(envelope.sender(), envelope.toSentMessage());
        cluster.getNetwork().attach(info.id(), new SimulatedNetwork.Endpoint(process, onMessage, host::onDisconnect));
        instances.removeIf(instance -> instance.process().isCrashed());
        instances.add(new Instance(info.id(), process, host, disk));
        process.executeAfter(0, host::start);
    }

    public Member createMember() {
        String name = info.getName();
        String failureDomain = cluster.getOptions().hasZones() ? "zone-" + ClusterOptions.getZone(info.id()) : name;
        return new Member(info.id(), name, info.service(), name, 1, "", failureDomain, 1, Member.State.ACTIVE);
    }

    /** That of a joined process has its node id, and is of no shard. */
    public ShardInfo getInfo() {
        return info;
    }

    public Instance getNewestInstance() {
        return instances.getLast();
    }

    /** Returns the newest process and those that it was meant to replace. Any of them may have crashed. */
    public List<Instance> getInstances() {
        return instances;
    }

    @Override
    public int getNodeId() {
        return info.id();
    }

    @Override
    public MachineClock getClock() {
        return clock;
    }

    @Override
    public SimulatedProcess getProcess() {
        return getNewestInstance().process();
    }

    @Override
    public void restart(SimulatedStore.Recovery recovery) {
        if (getProcess().isCrashed()) {
            SimulatedDisk disk = getNewestInstance().disk();
            disk.recover(recovery);
            startInstance(disk);
        }
    }
}
