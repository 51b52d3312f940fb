package dev.untaint.server.admin.routing;

import dev.untaint.analysis.report.scan.GroupClosure;
import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.analysis.selection.GroupHistory;
import dev.untaint.config.ClusterFile;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Parameters;
import dev.untaint.server.replica.NodeReplicas;
import io.javalin.http.Context;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** What the endpoints of one node share. Every part is thread-safe. */
public record AdminServices(
        NodeReplicas replicas,
        LocalReplicas local,
        LeaderClient leaders,
        Routing routing,
        GroupCalls groups,
        CallMemory callMemory,
        Supplier<ClusterFile> cluster) {
    /** The largest body of an import fits, whatever its lines. */
    private static final int MAX_IMPORT_BYTES = 400 << 20;

    public static AdminServices create(NodeReplicas replicas, Supplier<ClusterFile> cluster) {
        LocalReplicas local = new LocalReplicas(replicas);
        LeaderClient leaders = new LeaderClient(cluster, replicas.getNodeName());
        Routing routing = new Routing(replicas.getContext(), local, leaders);
        return new AdminServices(
                replicas,
                local,
                leaders,
                routing,
                new GroupCalls(routing, leaders),
                new CallMemory("imports", 4, MAX_IMPORT_BYTES),
                cluster);
    }

    public ReportMemory createReportMemory() {
        return new ReportMemory(replicas.getContext().tracerBudget());
    }

    /** Reads the closure of the call's repair, or throws why this node cannot serve it. */
    public GroupClosure readClosure(Context context) {
        long repairId = Parameters.getRepairId(context);
        return local.readGroup(group -> GroupClosure.read(replicas.getContext().getGroup(), group, repairId));
    }

    /** Opens the history of this node's group, or throws 503 if the node does not lead it. */
    public GroupHistory openHistory() {
        return local.readGroup(GroupHistory::new);
    }

    /** Returns the test of a call's filters {@code names}, or throws 400 if it names a service that is unknown. */
    public Predicate<JsonNode> createFilter(Context context, List<String> names) {
        checkService(context.queryParam("service"));
        return Parameters.createFilter(context, names);
    }

    public Topology getTopology() {
        return replicas.getContext().topology().get();
    }

    /** Returns the shard that owns {@code key}, or throws 400 if {@code service} is unknown. */
    public static ShardInfo getOwner(Topology topology, String service, String key) {
        ShardInfo owner = topology.findOwner(service, key);
        if (owner == null) {
            throw ApiException.createInvalid("service " + service + " does not exist");
        }
        return owner;
    }

    /** Throws 400 if {@code service} is given and unknown. */
    public void checkService(@Nullable String service) {
        if (service != null) {
            getOwner(getTopology(), service, "");
        }
    }
}
