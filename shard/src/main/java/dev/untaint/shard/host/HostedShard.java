package dev.untaint.shard.host;

import dev.untaint.model.id.NodeIds;
import dev.untaint.model.placement.Assignment;
import dev.untaint.model.placement.Member;
import dev.untaint.model.placement.ShardReport;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.environment.Environment;
import dev.untaint.protocol.environment.PlacementFollower;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.protocol.message.HealthMessage;
import dev.untaint.protocol.message.Message;
import dev.untaint.protocol.message.PlacementMessage;
import dev.untaint.protocol.message.Routed;
import dev.untaint.protocol.message.ShardMessage;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.shard.Shard;
import dev.untaint.shard.stream.Counter;
import dev.untaint.shard.stream.ShardOptions;
import dev.untaint.shard.stream.Standby;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One shard in a process, as its owner or as a standby. It decides which messages reach the shard, and when it moves.
 */
final class HostedShard {
    /** A takeover within this time of the owner's request is a handover, and no failover. */
    private static final long TAKEOVER_REQUEST_MILLIS = 1_000;
    /** A store that the assignment does not need is deleted after this long. */
    private static final long UNASSIGNED_TIMEOUT_MILLIS = 10_000;
    /** An owner that has fetched its stream for this long looks for a copy that is complete. */
    private static final long MAX_FETCH_MILLIS = 500;
    /** The weight of the newest second in the rate of calls. */
    private static final double RATE_SMOOTHING = 0.3;

    final Shard shard;
    final OwnerHealth health;

    private final HostContext host;
    private final ShardInfo info;
    private final StalledCalls stalledCalls;
    private final LeaderObserver leaderObserver;
    /** Those whose probes were refused. They get an answer as soon as the shard serves. */
    private final Set<Integer> proberIds = new TreeSet<>();

    private @Nullable Handover handover;
    private long takeoverRequestMillis = Long.MIN_VALUE / 2;
    private long neededMillis;
    private long notFetchingMillis;
    private long handedOverEpoch;
    private long rateMillis;
    private long rateCallCount;
    private double callsPerSecond;
    private boolean wasReady;
    private boolean stopping;
    private boolean stopped;

    HostedShard(HostContext host, ShardInfo info, ShardOptions options, ShardStores.Stores stores) {
        this.host = host;
        this.info = info;
        Environment shared = host.environment;
        shard = new Shard(
                info,
                host.topology,
                options,
                new Environment(shared.clock(), this::send, shared.background(), shared.random()),
                stores.state(),
                stores.feeds(),
                host.code);
        health = new OwnerHealth(host, info, shard);
        leaderObserver = new LeaderObserver(shared.network(), info.id(), shard);
        neededMillis = host.getMonotonicMillis();
        rateMillis = neededMillis;
        notFetchingMillis = neededMillis;
        stalledCalls = new StalledCalls(neededMillis);
    }

    int getId() {
        return info.id();
    }

    boolean isStopping() {
        return stopping;
    }

    boolean isStopped() {
        return stopped;
    }

    void onMessage(int senderId, ShardMessage message) {
        if (message instanceof StreamMessage.AppendAck) {
            leaderObserver.onAck();
        }
        if (message instanceof StreamMessage.CallersCutOff report) {
            health.onCallersCutOff(report);
        } else if (!(message instanceof CallMessage call && awaitsLease() && stalledCalls.tryAdd(senderId, call))) {
            deliverMessage(senderId, message);
            releaseStalledCalls();
        }
    }

    void onProbeReply(int senderNodeId, HealthMessage.ProbeReply reply) {
        leaderObserver.onProbeReply(senderNodeId, reply);
        health.onProbeReply(senderNodeId, reply);
    }

    private boolean awaitsLease() {
        return stalledCalls.followsStall(host.getMonotonicMillis())
                && shard.isOwner()
                && !shard.isQuiescing()
                && !shard.isServing();
    }

    private void releaseStalledCalls() {
        while (!stalledCalls.isEmpty() && !awaitsLease()) {
            StalledCalls.Entry entry = stalledCalls.removeFirst();
            deliverMessage(entry.senderId(), entry.message());
        }
    }

    private void deliverMessage(int senderId, ShardMessage message) {
        if (!(message instanceof CallMessage call) || acceptsMessage(call)) {
            shard.onMessage(senderId, message);
            respondToProbes();
            return;
        }
        if (call instanceof CallMessage.Probe) {
            proberIds.add(senderId);
        }
        Refusals.sendRefusal(
                host.router,
                new Routed(senderId, info.id(), 0, call),
                shard.isFinishingCalls(),
                shard.getOutageReason());
    }

    private boolean acceptsMessage(CallMessage message) {
        return switch (message) {
            case CallMessage.Invoke invoke -> shard.acceptsCall(invoke.request());
            case CallMessage.RedirectedInvoke redirected ->
                shard.acceptsCall(redirected.invoke().request());
            case CallMessage.Forward _, CallMessage.RedirectedForward _, CallMessage.Probe _ -> shard.isServing();
            // Its sender repeats it, and looks for another owner only if there is no answer.
            case CallMessage.Request _ ->
                !shard.isStandby() && shard.getOutageReason().isEmpty();
            default -> !shard.isStandby();
        };
    }

    PlacementMessage.Readiness prepareTakeover() {
        takeoverRequestMillis = host.getMonotonicMillis();
        neededMillis = takeoverRequestMillis;
        if (getRole() == ShardReport.Role.DISCONNECTED) {
            return PlacementMessage.Readiness.DISCONNECTED;
        }
        return shard.prepareTakeover(health.getCutOffCallerCount())
                ? PlacementMessage.Readiness.READY
                : PlacementMessage.Readiness.CATCHING_UP;
    }

    /** The assigned standby is not current, so this copy may be the only one that could take over. */
    void onStandbyMissing() {
        if (!host.isDrained(host.self.nodeId())) {
            neededMillis = host.getMonotonicMillis();
        }
    }

    void onTakeoverStatus(int senderNodeId, PlacementMessage.Readiness readiness) {
        health.onTakeoverStatus(readiness);
        if (handover != null) {
            handover.onStatus(senderNodeId, readiness);
        }
    }

    /** Two shards of a process never quiesce together, so {@code mayQuiesce} is false while another one does. */
    void onTick(long nowMillis, boolean mayQuiesce) {
        stalledCalls.onTick(nowMillis);
        releaseStalledCalls();
        if (stopping) {
            return;
        }
        int nodeId = host.self.nodeId();
        Assignment assignment = host.table.getAssignment(info.id());
        long writerEpoch = shard.getWriterEpoch();
        wasReady |= isReady();
        health.onTick(nowMillis);
        leaderObserver.onTick(nowMillis);
        if (isOwnerUnknown()) {
            host.router.send(NodeIds.ofForwarder(nodeId), 0, info.id(), new CallMessage.Probe());
        }
        Member owner = host.table.findMember(assignment.ownerId());
        String ownerDomain = owner == null ? "" : owner.failureDomain();
        shard.setStandbyRole(new Standby.Role(
                assignment.targetId() == nodeId, ownerDomain.equals(host.self.failureDomain()) ? "" : ownerDomain));
        host.router.setOwner(info.id(), nodeId, writerEpoch);
        respondToProbes();
        if (writerEpoch != 0 && nowMillis - takeoverRequestMillis < TAKEOVER_REQUEST_MILLIS) {
            handedOverEpoch = writerEpoch;
        }
        if (isNeeded(assignment)) {
            neededMillis = nowMillis;
        }
        if (!shard.isFetchingStream()) {
            notFetchingMillis = nowMillis;
        }
        if (shard.isOwner()
                && (host.stopping
                        || nowMillis - notFetchingMillis >= MAX_FETCH_MILLIS
                        || shard.isStoreFailing()
                        || (assignment.ownerId() == nodeId && assignment.isMoving()))) {
            continueHandover(nowMillis, mayQuiesce);
        } else if (host.stopping || nowMillis - neededMillis > UNASSIGNED_TIMEOUT_MILLIS) {
            stopShard();
        } else {
            handover = null;
        }
    }

    /** Restarts the timeouts of a handover that began before the process was told to stop. */
    void resetHandover() {
        handover = null;
    }

    /** A store is given up only when another process stands by, and the log is known to have all that it has. */
    private boolean isNeeded(Assignment assignment) {
        int nodeId = host.self.nodeId();
        return assignment.hasNode(nodeId)
                || !shard.isFollowing()
                || (!host.isDrained(nodeId) && (info.id() == nodeId || assignment.standbyId() == Member.NONE));
    }

    private void continueHandover(long nowMillis, boolean mayQuiesce) {
        if (handover == null) {
            handover = new Handover(host, info, shard);
        }
        if (!handover.requestTakeover(nowMillis) && host.stopping) {
            stopShard();
        } else if (mayQuiesce) {
            handover.startAttemptIfReady(nowMillis);
        }
    }

    private void stopShard() {
        stopping = true;
        shard.stop(() -> stopped = true);
    }

    private void respondToProbes() {
        if (!proberIds.isEmpty() && shard.isServing()) {
            proberIds.forEach(proberId -> send(proberId, new CallMessage.ProbeReply()));
            proberIds.clear();
        }
    }

    /** Returns whether this process serves the shard, or could take it over at once. */
    boolean isReady() {
        ShardReport.Role role = getRole();
        return role == ShardReport.Role.SERVING
                || (role == ShardReport.Role.STANDBY
                        && !isOwnerUnknown()
                        && shard.getGroupStopReason().isEmpty());
    }

    /** Returns whether the shard is in another process, which neither the placement table nor a probe has named. */
    private boolean isOwnerUnknown() {
        return shard.isStandby()
                && host.table.getAssignment(info.id()).ownerId() == Member.NONE
                && host.router.getNodeId(info.id()) == host.self.nodeId();
    }

    /** Returns whether it has been ready, and at most a short outage or a move has followed. */
    boolean hasBeenReady() {
        return wasReady && shard.getOutageReason().isEmpty();
    }

    ShardReport.Role getRole() {
        return shard.getRole();
    }

    ShardReport createReport(long nowMillis) {
        if (nowMillis - rateMillis >= PlacementFollower.HEARTBEAT_MILLIS) {
            long callCount = shard.getMetrics().counters().getOrDefault(Counter.CALLS, 0L);
            double rate = 1_000.0 * (callCount - rateCallCount) / (nowMillis - rateMillis);
            callsPerSecond += RATE_SMOOTHING * (rate - callsPerSecond);
            rateCallCount = callCount;
            rateMillis = nowMillis;
        }
        long writerEpoch = shard.getWriterEpoch();
        return new ShardReport(
                info.id(),
                getRole(),
                writerEpoch,
                writerEpoch == handedOverEpoch,
                Math.round(callsPerSecond),
                shard.isStoreFailing(),
                health.isCutOff());
    }

    private void send(int receiverId, Message message) {
        host.router.send(info.id(), shard.getWriterEpoch(), receiverId, (ShardMessage) message);
    }
}
