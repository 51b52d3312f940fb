package dev.untaint.shard.host;

import dev.untaint.model.placement.Member;
import dev.untaint.model.placement.PlacementTable;
import dev.untaint.model.step.ServiceCode;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.environment.Environment;
import dev.untaint.protocol.health.Degradation;
import dev.untaint.protocol.health.LoopMonitor;
import dev.untaint.shard.stream.ShardOptions;

/** What the parts of a {@link ShardHost} share. It runs on the owner thread. */
final class HostContext {
    final Member self;
    final ShardOptions options;
    final Environment environment;
    final ServiceCode code;
    final PlacementTable table;
    final ShardRouter router;
    final LoopMonitor loop;
    final Degradation degradation = new Degradation();
    /** The newest layout that the metadata group or a hosted shard has. */
    Topology topology;
    /** When this process last released a stream to a successor. */
    long handoverMillis = Long.MIN_VALUE;

    boolean stopping;

    HostContext(
            Member self,
            Topology topology,
            ShardOptions options,
            Environment environment,
            ServiceCode code,
            PlacementTable table,
            ShardRouter.Listener routeListener) {
        this.self = self;
        this.topology = topology;
        this.options = options;
        this.environment = environment;
        this.code = code;
        this.table = table;
        loop = new LoopMonitor(environment.clock());
        router = new ShardRouter(self.nodeId(), environment.network(), table, () -> this.topology, routeListener);
    }

    long getMonotonicMillis() {
        return environment.clock().getMonotonicMillis();
    }

    /** Returns whether an operator wants the node to give up its shards. */
    boolean isDrained(int nodeId) {
        Member member = table.findMember(nodeId);
        return member != null && member.state() != Member.State.ACTIVE;
    }
}
