package dev.untaint.shard.host;

import dev.untaint.model.id.Ids;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.placement.Member;
import dev.untaint.model.placement.PlacementTable;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.environment.Network;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.protocol.message.PlacementMessage;
import dev.untaint.protocol.message.Routed;
import dev.untaint.protocol.message.ShardMessage;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends the messages of a process's shards to the processes that host the receivers. It runs on the owner thread.
 *
 * <p>A shard's route leads to the process with the highest known writer epoch, which every message of a shard and the
 * placement table carry. A wrong route costs only time, since a process refuses calls for a shard that it does not
 * serve. If the owner refuses or stays silent, a probe goes to every process that may have taken the shard, so routes
 * also heal without the metadata group.
 *
 * <p>A command's call is lost if it is sent to an owner that has failed. So while one request to another failure domain
 * is unanswered and all its processes are silent, such a call is returned to its sender, and a probe goes in its place.
 */
final class ShardRouter {
    /** A shard counts as unresponsive if nothing has arrived from it for this many ticks after a request. */
    private static final int UNRESPONSIVE_TICKS = 3;

    /**
     * Probes go to a silent owner alone for this many ticks. That is less than a lease, so no other process can have
     * replaced it, and on a congested network more probes would add to the delay.
     */
    private static final int OWNER_ONLY_TICKS = 10;

    /** After probes without any message from the owner for this many ticks, a process that refuses one is told so. */
    private static final int UNREACHABLE_TICKS = 60;

    /** Probes with longer gaps between them belong to different outages. */
    private static final int MAX_PROBE_GAP_TICKS = 40;

    /** What the router reports about other shards. */
    interface Listener {
        void onOwnerChanged(int shardId, int previousNodeId);

        /** Reports a request without a reply, and a reply that arrives after that. */
        void setResponsive(int shardId, boolean isResponsive);

        /** Takes back a message that was not sent. Its sender is still running, and must not be called now. */
        void onWithheld(Routed message);
    }

    private static final class FailureDomain {
        long messageTick;
        boolean silent;
    }

    private static final class Route {
        final int shardId;
        int nodeId;
        long writerEpoch;
        /** 0 unless a request is unanswered. */
        int waitTickCount;

        /** 0 unless the owner has sent nothing since a probe. */
        long firstProbeTick;

        long lastProbeTick;
        int siblingIndex;

        /** That of the owner, once the placement table has it. */
        @Nullable FailureDomain domain;

        boolean watched;
        boolean unresponsive;

        /** The owner's last message was a refusal, so the shard may have moved. */
        boolean refusing;

        Route(int shardId) {
            this.shardId = shardId;
            nodeId = shardId;
        }
    }

    private final int nodeId;
    private final Network network;
    private final PlacementTable table;
    private final Supplier<Topology> topology;
    private final Listener listener;
    private final Int2ObjectOpenHashMap<Route> routes = new Int2ObjectOpenHashMap<>();
    private final List<Route> watchedRoutes = new ArrayList<>();
    private final Map<String, FailureDomain> domainsByName = new HashMap<>();
    private long tick = 1;

    ShardRouter(int nodeId, Network network, PlacementTable table, Supplier<Topology> topology, Listener listener) {
        this.topology = topology;
        this.nodeId = nodeId;
        this.network = network;
        this.table = table;
        this.listener = listener;
    }

    void send(int senderId, long writerEpoch, int receiverId, ShardMessage message) {
        if (NodeIds.isLogNode(receiverId) && senderId == nodeId) {
            network.send(receiverId, message);
            return;
        }
        Routed routed = new Routed(senderId, receiverId, writerEpoch, message);
        if (!NodeIds.isShard(receiverId)) {
            network.send(NodeIds.isForwarder(receiverId) ? NodeIds.getForwardingNode(receiverId) : receiverId, routed);
            return;
        }
        Route route = getRoute(receiverId);
        if (isInSilentDomain(route) && isUnrepeatable(message)) {
            listener.onWithheld(routed);
            send(senderId, writerEpoch, receiverId, new CallMessage.Probe());
            return;
        }
        network.send(route.nodeId, routed);
        if (message instanceof CallMessage.Probe) {
            recordProbe(route);
            if (!mayHaveMoved(route)) {
                return;
            }
            IntStream.concat(
                            table.getAssignment(receiverId).streamNodeIds(),
                            IntStream.of(receiverId, selectSiblingId(route)))
                    .distinct()
                    .filter(otherId -> otherId != route.nodeId)
                    .forEach(otherId -> network.send(otherId, routed));
        } else if (route.waitTickCount == 0 && message instanceof CallMessage.Request) {
            route.waitTickCount = 1;
            if (!route.watched) {
                route.watched = true;
                watchedRoutes.add(route);
            }
        }
    }

    /** A forwarded request does not say whether it is a query. */
    private static boolean isUnrepeatable(ShardMessage message) {
        return switch (message) {
            case CallMessage.Invoke invoke -> !Ids.isQuery(invoke.request().id());
            case CallMessage.Forward forward -> forward.idempotencyKey() == null;
            default -> false;
        };
    }

    private boolean isInSilentDomain(Route route) {
        FailureDomain domain = findDomain(route);
        return domain != null && domain.silent;
    }

    private @Nullable FailureDomain findDomain(Route route) {
        Member owner = route.domain == null ? table.findMember(route.nodeId) : null;
        if (owner != null) {
            route.domain = domainsByName.computeIfAbsent(owner.failureDomain(), _ -> new FailureDomain());
        }
        return route.domain;
    }

    private void recordSilence(Route route) {
        FailureDomain domain = findDomain(route);
        Member self = table.findMember(nodeId);
        if (domain != null && self != null && !domain.equals(domainsByName.get(self.failureDomain()))) {
            domain.silent |= tick - domain.messageTick >= UNRESPONSIVE_TICKS;
        }
    }

    private void recordProbe(Route route) {
        if (route.firstProbeTick == 0 || tick - route.lastProbeTick > MAX_PROBE_GAP_TICKS) {
            route.firstProbeTick = tick;
        }
        route.lastProbeTick = tick;
    }

    private boolean mayHaveMoved(Route route) {
        return route.refusing
                || tick - route.firstProbeTick >= OWNER_ONLY_TICKS
                || table.getAssignment(route.shardId).ownerId() == Member.NONE;
    }

    /** Without a known owner, the home processes of the service take turns. With one, returns the shard's own. */
    private int selectSiblingId(Route route) {
        ShardInfo shard = topology.get().findShard(route.shardId);
        if (shard == null || table.getAssignment(route.shardId).ownerId() != Member.NONE) {
            return route.shardId;
        }
        List<ShardInfo> siblings = topology.get().getShards().stream()
                .filter(other -> other.service().equals(shard.service()))
                .toList();
        route.siblingIndex = (route.siblingIndex + 1) % siblings.size();
        return siblings.get(route.siblingIndex).id();
    }

    /** Call it for each message of a shard, before delivering it. */
    void onMessage(int senderNodeId, Routed message) {
        Route route = getRoute(message.senderId());
        // Only a process with a lease answers a probe, so even a route with an invalid epoch heals.
        if (message.writerEpoch() > route.writerEpoch
                || (route.unresponsive && message.body() instanceof CallMessage.ProbeReply)) {
            changeRoute(route, senderNodeId, message.writerEpoch());
        }
        if (senderNodeId == route.nodeId) {
            FailureDomain domain = findDomain(route);
            if (domain != null) {
                domain.messageTick = tick;
                domain.silent = false;
            }
            boolean isLate = route.unresponsive && !route.refusing;
            route.waitTickCount = 0;
            route.refusing = message.body() instanceof CallMessage.Refused;
            route.unresponsive = route.refusing;
            route.firstProbeTick = 0;
            if (isLate
                    && (message.body() instanceof CallMessage.Reply
                            || message.body() instanceof CallMessage.ForwardReply)) {
                listener.setResponsive(route.shardId, true);
            }
        } else if (message.body() instanceof CallMessage.Refused && isUnreachable(route.shardId)) {
            // The refusal proves that messages reach this process, so the fault is not its own.
            network.send(senderNodeId, new PlacementMessage.OwnerUnreachable(route.shardId));
        }
    }

    void setOwner(int shardId, int ownerNodeId, long writerEpoch) {
        if ((ownerNodeId != shardId || routes.containsKey(shardId)) && writerEpoch > getRoute(shardId).writerEpoch) {
            changeRoute(getRoute(shardId), ownerNodeId, writerEpoch);
        }
    }

    /** Returns whether the owner of {@code shardId} has sent nothing during seconds of probes, nor since. */
    boolean isUnreachable(int shardId) {
        Route route = routes.get(shardId);
        return route != null
                && route.firstProbeTick != 0
                && route.lastProbeTick - route.firstProbeTick >= UNREACHABLE_TICKS;
    }

    /** Probes no other process, so this does not count as a caller that is cut off. */
    void probeOwner(int shardId) {
        network.send(getNodeId(shardId), new Routed(NodeIds.ofForwarder(nodeId), shardId, 0, new CallMessage.Probe()));
    }

    int getNodeId(int shardId) {
        return getRoute(shardId).nodeId;
    }

    int[] listShardIds(int hostNodeId) {
        return routes.values().stream()
                .filter(route -> route.nodeId == hostNodeId)
                .mapToInt(route -> route.shardId)
                .toArray();
    }

    void onTick() {
        tick++;
        for (Route route : List.copyOf(watchedRoutes)) {
            if (route.waitTickCount > 0 && route.waitTickCount++ == UNRESPONSIVE_TICKS) {
                route.unresponsive = true;
                recordProbe(route);
                recordSilence(route);
                listener.setResponsive(route.shardId, false);
            }
            if (route.waitTickCount > UNRESPONSIVE_TICKS && mayHaveMoved(route)) {
                route.waitTickCount = 0;
                send(NodeIds.ofForwarder(nodeId), 0, route.shardId, new CallMessage.Probe());
            }
            route.watched = route.waitTickCount > 0;
        }
        watchedRoutes.removeIf(route -> !route.watched);
    }

    private void changeRoute(Route route, int ownerNodeId, long writerEpoch) {
        int previousNodeId = route.nodeId;
        route.nodeId = ownerNodeId;
        route.domain = null;
        route.writerEpoch = writerEpoch;
        route.unresponsive = false;
        route.refusing = false;
        route.firstProbeTick = 0;
        route.waitTickCount = Math.min(route.waitTickCount, 1);
        if (previousNodeId != ownerNodeId) {
            listener.onOwnerChanged(route.shardId, previousNodeId);
        }
    }

    private Route getRoute(int shardId) {
        Route route = routes.get(shardId);
        if (route == null) {
            route = new Route(shardId);
            routes.put(shardId, route);
        }
        return route;
    }
}
