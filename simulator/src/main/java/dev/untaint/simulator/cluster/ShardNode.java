package dev.untaint.simulator.cluster;

import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.shard.Shard;
import dev.untaint.simulator.environment.Envelope;
import dev.untaint.simulator.environment.MachineClock;
import dev.untaint.simulator.environment.SimulatedNetwork;
import dev.untaint.simulator.environment.SimulatedProcess;
import dev.untaint.simulator.environment.SimulatedStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A service shard. A replacement can start while the previous process still runs and takes requests. */
public final class ShardNode implements Node {
    private final Cluster cluster;
    private final ShardInfo info;
    private final MachineClock clock;
    private final List<Instance> instances = new ArrayList<>();

    /** One process of the shard. */
    public record Instance(SimulatedProcess process, Shard shard, SimulatedStore store) {}

    ShardNode(Cluster cluster, ShardInfo info) {
        this.cluster = cluster;
        this.info = info;
        clock = cluster.createClock();
        startReplacement();
    }

    /** Starts a process with an empty disk, whether or not the previous one has ended. */
    public void startReplacement() {
        startInstance(new SimulatedStore(cluster.getEvents()));
    }

    private void startInstance(SimulatedStore store) {
        SimulatedProcess process = new SimulatedProcess(cluster.getEvents(), clock);
        Shard shard = new Shard(
                info,
                cluster.getTopology(),
                cluster.getOptions().shardOptions(),
                cluster.getNetwork().createEnvironment(info.id(), process),
                store,
                cluster.createServiceCode(process));
        Consumer<Envelope> onMessage = envelope -> shard.onMessage(envelope.sender(), envelope.message());
        cluster.getNetwork().attach(info.id(), new SimulatedNetwork.Endpoint(process, onMessage, shard::onDisconnect));
        instances.removeIf(instance -> instance.process().isCrashed());
        instances.add(new Instance(process, shard, store));
        process.executeAfter(0, shard::start);
    }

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
            SimulatedStore store = getNewestInstance().store();
            store.recover(recovery);
            startInstance(store);
        }
    }
}
