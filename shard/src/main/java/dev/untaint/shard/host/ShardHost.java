package dev.untaint.shard.host;

import dev.untaint.model.codec.Codecs;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.placement.Assignment;
import dev.untaint.model.placement.Member;
import dev.untaint.model.placement.MemberReport;
import dev.untaint.model.placement.ShardReport;
import dev.untaint.model.step.ServiceCode;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.environment.Environment;
import dev.untaint.protocol.environment.PlacementFollower;
import dev.untaint.protocol.health.CpuRecovery;
import dev.untaint.protocol.health.LoopMonitor;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.protocol.message.HealthMessage;
import dev.untaint.protocol.message.Message;
import dev.untaint.protocol.message.MessagePolicy;
import dev.untaint.protocol.message.PlacementMessage;
import dev.untaint.protocol.message.Routed;
import dev.untaint.protocol.message.ShardMessage;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.shard.IngressRequest;
import dev.untaint.shard.IngressResponse;
import dev.untaint.shard.Shard;
import dev.untaint.shard.ShardMetrics;
import dev.untaint.shard.call.PendingReplies;
import dev.untaint.shard.stream.Counter;
import dev.untaint.shard.stream.ShardOptions;
import dev.untaint.shard.stream.StoreWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state machine of a service's process: the shards that it owns or stands by for, and its clients' requests for all
 * others. It has no threads, I/O, clock or randomness of its own, and every method runs on the owner thread.
 *
 * <p>It hosts its home shard, the shards of which its disk has a store, and those that the placement table assigns to
 * it. So it serves, and takes over, also while the metadata group is down.
 */
public final class ShardHost {
    /** The longest time for which {@link #stop} tries to hand a shard over, before it stops the shard. */
    public static final long MAX_HANDOVER_MILLIS = 45_000;

    private static final Logger LOG = LoggerFactory.getLogger(ShardHost.class);
    private static final long TICK_MILLIS = LoopMonitor.TICK_MILLIS;

    /** Longer than a change of the coordinator, which responds to each heartbeat. */
    private static final long COORDINATOR_TIMEOUT_MILLIS = 8_000;
    /** A stopping process refuses calls for this long after the placement table has named its successors. */
    private static final long LINGER_MILLIS = 400;
    /** After a handover it waits at most this long for that table, by which an idle caller learns of the new owner. */
    private static final long TABLE_TIMEOUT_MILLIS = 3_000;
    /** Shards other than the home shard get this fraction of its heap for a repair's feed. */
    private static final int GUEST_FEED_DIVISOR = 4;

    static {
        // A standby would first use these while calls wait for it.
        Codecs.generateCodecs(
                Routed.class,
                CallMessage.Invoke.class,
                CallMessage.Reply.class,
                CallMessage.Forward.class,
                CallMessage.ForwardReply.class,
                CallMessage.Confirm.class,
                CallMessage.CallerConfirm.class,
                CallMessage.Refused.class,
                CallMessage.Probe.class,
                CallMessage.ProbeReply.class,
                StreamMessage.StreamOffered.class,
                StreamMessage.OpenStream.class,
                StreamMessage.StreamOpened.class,
                StreamMessage.Append.class,
                StreamMessage.AppendAck.class,
                StreamMessage.ShardDirective.class,
                StreamMessage.ShardStatus.class);
    }

    private final HostContext host;
    private final ShardStores stores;
    private final PlacementFollower placement;
    private final RequestForwarder forwarder;
    private final StartupCheck startup;
    private final CpuRecovery cpuRecovery;
    private final Int2ObjectLinkedOpenHashMap<HostedShard> shards = new Int2ObjectLinkedOpenHashMap<>();
    /** The shards that are to be hosted, until their stores are open. */
    private final Set<Integer> requestedShardIds = new TreeSet<>();
    /**
     * The shards whose stores are being opened or deleted, with the duration in ticks, which a pause does not add to.
     */
    private final Map<Integer, Long> busyTicksByShard = new TreeMap<>();
    /** The shards whose stores could not be opened at the last attempt, with the time of the first failure. */
    private final Map<Integer, Long> failureMillisByShard = new TreeMap<>();
    /** The counts of the shards that are no longer hosted. */
    private final Map<Counter, Long> earlierCounts = new EnumMap<>(Counter.class);

    private final long processId;
    private List<ShardReport.Role> reportedRoles = List.of();
    private long heartbeatMillis = Long.MIN_VALUE;
    private long coordinatorResponseMillis = Long.MIN_VALUE / 2;

    private long lingerEndMillis = Long.MIN_VALUE;
    private @Nullable Runnable onStopped;

    private final class RouteListener implements ShardRouter.Listener {
        @Override
        public void onOwnerChanged(int shardId, int previousNodeId) {
            host.environment
                    .network()
                    .recallMessages(
                            previousNodeId,
                            message -> message instanceof Routed routed && routed.receiverId() == shardId)
                    .forEach(message -> onUndelivered((Routed) message));
            forwarder.pendingReplies.onOwnerChanged(shardId);
            shards.values().forEach(hosted -> hosted.shard.onOwnerChanged(shardId));
        }

        @Override
        public void setResponsive(int shardId, boolean isResponsive) {
            forwarder.pendingReplies.setResponsive(shardId, isResponsive);
            shards.values().forEach(hosted -> hosted.shard.setResponsive(shardId, isResponsive));
        }

        @Override
        public void onWithheld(Routed message) {
            host.environment.clock().schedule(0, () -> onUndelivered(message));
        }
    }

    /** {@code onMember} gets each member of the cluster that is new or has changed. */
    public ShardHost(
            Member self,
            Topology topology,
            ShardOptions options,
            Environment environment,
            ServiceCode code,
            ShardStores stores,
            Consumer<Member> onMember) {
        this.stores = stores;
        placement = new PlacementFollower(environment.network(), onMember);
        host = new HostContext(self, topology, options, environment, code, placement.getTable(), new RouteListener());
        forwarder = new RequestForwarder(host, shards::get);
        startup = new StartupCheck(host.getMonotonicMillis());
        cpuRecovery = new CpuRecovery(host.loop);
        processId = environment.random().nextLong();
    }

    /** Adds the shard that has this process's node id. Call it before {@link #start}. A joined process has none. */
    public void addHomeShard(ShardInfo info, ShardStores.Stores homeStores) {
        shards.put(info.id(), new HostedShard(host, info, host.options, homeStores));
    }

    /** Call it once. */
    public void start() {
        shards.values().forEach(home -> home.shard.start());
        host.environment
                .background()
                .submit(
                        stores::listShardIds,
                        requestedShardIds::addAll,
                        error -> LOG.error("{} cannot list its stores", host.self.name(), error));
        onTick();
    }

    /** Hands the shards over, or else stops them, and calls {@code onStopped} in a bounded time. Call it once. */
    public void stop(Runnable onStopped) {
        this.onStopped = onStopped;
        host.stopping = true;
        heartbeatMillis = Long.MIN_VALUE;
        shards.values().forEach(HostedShard::resetHandover);
        advanceShards(host.getMonotonicMillis());
    }

    /** Runs or forwards a client's request. {@code onResponse} is called once, possibly before this returns. */
    public void submit(IngressRequest request, Consumer<IngressResponse> onResponse) {
        forwarder.submit(request, onResponse);
    }

    public void onMessage(int senderNodeId, Message message) {
        switch (message) {
            case Routed routed -> {
                if (NodeIds.isShard(routed.senderId())) {
                    host.router.onMessage(senderNodeId, routed);
                }
                if (routed.body() instanceof CallMessage.ProbeReply) {
                    shards.values().forEach(hosted -> hosted.health.onOwnerReached(routed.senderId()));
                } else if (OwnerHealth.isCall(routed.body())
                        && senderNodeId != host.self.nodeId()
                        && shards.containsKey(routed.receiverId())) {
                    shards.get(routed.receiverId()).health.onCall(senderNodeId);
                }
                deliverMessage(routed);
            }
            case ShardMessage body -> onMessage(senderNodeId, new Routed(senderNodeId, host.self.nodeId(), 0, body));
            case PlacementMessage.Update update when NodeIds.isLogNode(senderNodeId) -> onUpdate(senderNodeId, update);
            case PlacementMessage.MissingStandbys missing
            when missing.processId() == processId -> onMissingStandbys(missing.shardIds());
            case PlacementMessage.PrepareTakeover(int shardId) ->
                host.environment
                        .network()
                        .send(senderNodeId, new PlacementMessage.TakeoverStatus(shardId, prepareTakeover(shardId)));
            case PlacementMessage.OwnerUnreachable(int shardId)
            when shards.containsKey(shardId) -> shards.get(shardId).health.onOwnerUnreachable(senderNodeId);
            case PlacementMessage.TakeoverStatus(int shardId, var readiness)
            when shards.containsKey(shardId) -> shards.get(shardId).onTakeoverStatus(senderNodeId, readiness);
            case HealthMessage.Probe probe ->
                host.environment.network().send(senderNodeId, host.loop.createReply(probe));
            case HealthMessage.ProbeReply reply
            when shards.containsKey(reply.observerId()) ->
                shards.get(reply.observerId()).onProbeReply(senderNodeId, reply);
            default -> {
                // It is for a log node, or for a shard that this process has given up.
            }
        }
    }

    /** Takes back a message that has not left this process. */
    public void onUndelivered(Routed message) {
        Routed refusal = Refusals.createRefusal(message, false, "");
        if (refusal != null && !(message.body() instanceof CallMessage.Probe)) {
            if (refusal.receiverId() == message.senderId()) {
                deliverMessage(refusal); // At once, since the disconnect that follows would fail the call.
            } else {
                host.router.send(message.senderId(), 0, refusal.receiverId(), refusal.body());
            }
        }
    }

    /** Reports that messages to or from the process or log node {@code nodeId} may have been lost. */
    public void onDisconnect(int nodeId) {
        for (int peerId : NodeIds.isLogNode(nodeId) ? new int[] {nodeId} : host.router.listShardIds(nodeId)) {
            forwarder.pendingReplies.onDisconnect(peerId);
            shards.values().stream()
                    .filter(hosted -> hosted.getId() != peerId)
                    .forEach(hosted -> hosted.shard.onDisconnect(peerId));
        }
        shards.values().forEach(hosted -> hosted.onTakeoverStatus(nodeId, PlacementMessage.Readiness.UNAVAILABLE));
    }

    /** See {@link MessagePolicy.Responders}. */
    public int findResponder(int receiverId, MessagePolicy.Awaited kind, long id) {
        if (NodeIds.isForwarder(receiverId)) {
            PendingReplies.Entry entry = forwarder.pendingReplies.find(id);
            return entry == null ? MessagePolicy.NO_RESPONDER : entry.nodeId;
        }
        Shard shard = findShard(receiverId);
        return shard == null ? MessagePolicy.NO_RESPONDER : shard.findResponder(kind, id);
    }

    /** Returns why clients should use another process, or empty if this one is ready. */
    public Optional<String> findReadinessError() {
        if (host.stopping) {
            return Optional.of("the process is stopping");
        }
        HostedShard home = shards.get(host.self.nodeId());
        Member member = host.table.findMember(host.self.nodeId());
        if (member != null && member.state() == Member.State.REMOVED) {
            return Optional.of("the process has been removed");
        }
        if (shards.values().stream().anyMatch(hosted -> hosted.shard.isStoreFailing())
                || reportUnopenedShards().findAny().isPresent()) {
            return Optional.of("a store keeps failing, so the disk may be full or broken");
        }
        if (host.degradation.isDegraded()) {
            return Optional.of("the process has given up a shard for lack of CPU time, and is still slow");
        }
        if (countShards(ShardReport.Role.SERVING) == 0
                && shards.keySet().intStream().anyMatch(host.router::isUnreachable)) {
            return Optional.of("the process serves no shard, and cannot reach the owner of one");
        }
        boolean ready = home == null
                ? member != null && (shards.values().stream().anyMatch(HostedShard::isReady) || canForward())
                : home.isReady()
                        || (home.hasBeenReady() && shards.values().stream().anyMatch(HostedShard::isReady));
        startup.update(host.getMonotonicMillis(), home, shards.values());
        return ready
                ? startup.isPassed() ? Optional.empty() : Optional.of(startup.describeWait())
                : shards.values().stream()
                        .map(hosted -> hosted.shard.getGroupStopReason())
                        .filter(reason -> !reason.isEmpty())
                        .findFirst()
                        .or(() -> Optional.of("the shard is recovering or has no lease"));
    }

    /** A process can forward requests without a shard, or while its standbys catch up, unless it knows of an outage. */
    private boolean canForward() {
        return host.getMonotonicMillis() - coordinatorResponseMillis < COORDINATOR_TIMEOUT_MILLIS
                && shards.values().stream()
                        .allMatch(hosted -> hosted.shard.getOutageReason().isEmpty());
    }

    public @Nullable Shard findShard(int shardId) {
        HostedShard hosted = shards.get(shardId);
        return hosted == null ? null : hosted.shard;
    }

    public Topology getTopology() {
        return host.topology;
    }

    public long countShards(ShardReport.Role role) {
        return shards.values().stream()
                .filter(hosted -> hosted.getRole() == role)
                .count();
    }

    public List<ShardMetrics> listShardMetrics() {
        return shards.values().stream().map(hosted -> hosted.shard.getMetrics()).toList();
    }

    /** Returns the sums over all shards that this process has hosted. */
    public Map<Counter, Long> getCounts() {
        Map<Counter, Long> counts = new EnumMap<>(earlierCounts);
        counts.merge(Counter.REQUESTS_FORWARDED, forwarder.getForwardedCount(), Long::sum);
        shards.values().forEach(hosted -> addCounts(hosted, counts));
        return counts;
    }

    private static void addCounts(HostedShard hosted, Map<Counter, Long> sums) {
        hosted.shard.getMetrics().counters().forEach((counter, count) -> sums.merge(counter, count, Long::sum));
    }

    private void deliverMessage(Routed message) {
        HostedShard hosted = shards.get(message.receiverId());
        if (hosted != null) {
            hosted.onMessage(message.senderId(), message.body());
        } else if (NodeIds.isForwarder(message.receiverId())) {
            forwarder.onMessage(message.senderId(), message.body());
        } else {
            Refusals.sendRefusal(host.router, message, false, "");
        }
    }

    private void onUpdate(int senderNodeId, PlacementMessage.Update update) {
        if (update.fromLeader()) {
            coordinatorResponseMillis = host.getMonotonicMillis();
        }
        if (update.layoutChanges().size() > host.topology.getVersion()) {
            host.topology = host.topology.withChanges(update.layoutChanges());
            var layout = new StreamMessage.LayoutUpdate(update.layoutChanges(), false);
            shards.values().stream()
                    .filter(hosted -> !hosted.shard.isOwner())
                    .forEach(hosted -> hosted.onMessage(senderNodeId, layout));
        }
        if (placement.onUpdate(senderNodeId, update)) {
            for (Assignment assignment : update.delta().assignments()) {
                host.router.setOwner(assignment.shardId(), assignment.ownerId(), assignment.writerEpoch());
                if (assignment.hasNode(host.self.nodeId())) {
                    requestedShardIds.add(assignment.shardId());
                }
            }
            // No delta has the initial assignment, which applies again if the metadata group has lost the later ones.
            int nodeId = host.self.nodeId();
            if (NodeIds.isShard(nodeId) && host.table.getAssignment(nodeId).hasNode(nodeId)) {
                requestedShardIds.add(nodeId);
            }
        }
    }

    private void onMissingStandbys(List<Integer> shardIds) {
        startup.onMissingStandbys(shardIds, host.getMonotonicMillis());
        shards.values().stream()
                .filter(hosted -> shardIds.contains(hosted.getId()))
                .forEach(HostedShard::onStandbyMissing);
    }

    private PlacementMessage.Readiness prepareTakeover(int shardId) {
        HostedShard hosted = shards.get(shardId);
        if (host.stopping
                || !NodeIds.isShard(shardId)
                || failureMillisByShard.containsKey(shardId)
                || isStoreHung(shardId)) {
            return PlacementMessage.Readiness.UNAVAILABLE;
        }
        requestedShardIds.add(shardId);
        return hosted == null ? PlacementMessage.Readiness.CATCHING_UP : hosted.prepareTakeover();
    }

    private void onTick() {
        host.environment.clock().schedule(TICK_MILLIS, this::onTick);
        long now = host.getMonotonicMillis();
        busyTicksByShard.replaceAll((_, tickCount) -> tickCount + 1);
        host.loop.onTick(now);
        host.degradation.onTick(now, host.loop.getDelayMillis());
        cpuRecovery.onTick(now);
        host.router.onTick();
        // A process that is not ready gets no requests, which would show that an owner is reachable again.
        shards.keySet().intStream().filter(host.router::isUnreachable).forEach(host.router::probeOwner);
        forwarder.pendingReplies.onTick(now);
        advanceShards(now);
        if (!host.stopping) {
            List.copyOf(shards.values()).stream().filter(HostedShard::isStopped).forEach(this::removeShard);
            List.copyOf(requestedShardIds).forEach(this::addShard);
        }
        startup.update(now, shards.get(host.self.nodeId()), shards.values());
        sendHeartbeatIfDue(now);

        Runnable callback = onStopped;
        if (callback != null && now < host.handoverMillis + TABLE_TIMEOUT_MILLIS && isListedAsOwner()) {
            lingerEndMillis = now + LINGER_MILLIS;
        }
        if (callback != null
                && now >= Math.max(lingerEndMillis, host.handoverMillis + LINGER_MILLIS)
                && shards.values().stream().allMatch(HostedShard::isStopped)) {
            onStopped = null;
            callback.run();
        }
    }

    private boolean isListedAsOwner() {
        return shards.keySet()
                .intStream()
                .anyMatch(shardId -> host.table.getAssignment(shardId).ownerId() == host.self.nodeId());
    }

    private void advanceShards(long nowMillis) {
        boolean quiescing = shards.values().stream().anyMatch(hosted -> hosted.shard.isQuiescing());
        for (HostedShard hosted : shards.values()) {
            hosted.onTick(nowMillis, !quiescing);
            quiescing |= hosted.shard.isQuiescing();
            if (hosted.shard.getTopology().getVersion() > host.topology.getVersion()) {
                host.topology = hosted.shard.getTopology();
            }
        }
    }

    private void sendHeartbeatIfDue(long nowMillis) {
        List<ShardReport.Role> roles =
                shards.values().stream().map(HostedShard::getRole).toList();
        if (nowMillis >= heartbeatMillis || !roles.equals(reportedRoles)) {
            heartbeatMillis = nowMillis + PlacementFollower.HEARTBEAT_MILLIS;
            reportedRoles = roles;
            placement.sendHeartbeat(
                    host.topology.getVersion(),
                    new MemberReport(
                            host.self,
                            processId,
                            !startup.isPassed(),
                            host.stopping,
                            host.loop.getDelayMillis(),
                            cpuRecovery.isPending(),
                            Stream.concat(
                                            shards.values().stream().map(hosted -> hosted.createReport(nowMillis)),
                                            reportUnopenedShards())
                                    .toList(),
                            host.code.getDigests()));
        }
    }

    /** Returns a report for each store that has kept failing to open, or whose opening or deletion hangs. */
    private Stream<ShardReport> reportUnopenedShards() {
        Stream<Integer> failingShardIds = failureMillisByShard.entrySet().stream()
                .filter(failure ->
                        host.getMonotonicMillis() - failure.getValue() >= StoreWriter.PERSISTENT_FAILURE_MILLIS)
                .map(Map.Entry::getKey);
        return Stream.concat(failingShardIds, busyTicksByShard.keySet().stream().filter(this::isStoreHung))
                .distinct()
                .map(shardId -> new ShardReport(shardId, ShardReport.Role.UNAVAILABLE, 0, false, 0, true, false));
    }

    private boolean isStoreHung(int shardId) {
        return busyTicksByShard.getOrDefault(shardId, 0L) * TICK_MILLIS >= StoreWriter.HUNG_TASK_MILLIS;
    }

    private void addShard(int shardId) {
        ShardInfo info = host.topology.findShard(shardId);
        HostedShard present = shards.get(shardId);
        if ((present != null && !present.isStopping())
                || (info != null && !info.service().equals(host.self.service()))) {
            requestedShardIds.remove(shardId);
        } else if (present == null && info != null && busyTicksByShard.putIfAbsent(shardId, 0L) == null) {
            host.environment
                    .background()
                    .submit(
                            () -> stores.openStores(shardId),
                            opened -> {
                                failureMillisByShard.remove(shardId);
                                busyTicksByShard.remove(shardId);
                                ShardOptions options = host.options.withFeedMemoryBytes(
                                        host.options.feedMemoryBytes() / GUEST_FEED_DIVISOR);
                                HostedShard hosted =
                                        new HostedShard(host, host.topology.getShard(shardId), options, opened);
                                shards.put(shardId, hosted);
                                hosted.shard.startAsStandby();
                            },
                            error -> {
                                failureMillisByShard.putIfAbsent(shardId, host.getMonotonicMillis());
                                onStoreFailure(shardId, error);
                            });
        }
    }

    private void removeShard(HostedShard hosted) {
        int shardId = hosted.getId();
        shards.remove(shardId);
        addCounts(hosted, earlierCounts);
        busyTicksByShard.put(shardId, 0L);
        host.environment
                .background()
                .submit(
                        () -> {
                            stores.deleteStores(shardId);
                            return shardId;
                        },
                        busyTicksByShard::remove,
                        error -> onStoreFailure(shardId, error));
    }

    private void onStoreFailure(int shardId, RuntimeException error) {
        LOG.error("{} cannot open or delete the store of shard_id {}", host.self.name(), shardId, error);
        host.environment.clock().schedule(PlacementFollower.HEARTBEAT_MILLIS, () -> busyTicksByShard.remove(shardId));
    }
}
