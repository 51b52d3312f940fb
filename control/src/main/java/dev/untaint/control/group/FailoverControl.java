package dev.untaint.control.group;

import dev.untaint.model.lineage.Branch;
import dev.untaint.model.lineage.Lineage;
import dev.untaint.protocol.environment.Leases;
import dev.untaint.protocol.message.StreamMessage;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the standbys of a group's streams, and offers a stream to one of them when its owner has released it or has
 * failed. It lasts for one term, and needs no coordinator. An offer grants nothing: {@link StreamSession#onOpen} does.
 *
 * <p>An owner counts as failed only if it was unresponsive for a whole lease during which this leader ran and the
 * standby reached it. So a stall or a partition of the group itself moves no shard. The election counts towards that
 * time only if the standby reaches the new leader at once, and the owner does not.
 */
final class FailoverControl {
    private static final long STANDBY_TIMEOUT_MILLIS = 1_200;
    private static final long OFFER_INTERVAL_MILLIS = 200;
    /** A longer time between two reconciliations is a pause of this leader. */
    private static final long PAUSE_MILLIS = 250;
    /** A standby that looks for the leader reaches a new one within this time, unless the network fails. */
    private static final long DISCOVERY_MILLIS = 500;

    /** A running owner answers one of the directives in this time, if the network has recovered for it too. */
    private static final long MIN_WITNESS_MILLIS = 250;
    /**
     * If at least this many owners and more than half of all are unresponsive, the network is the likelier cause,
     * unless the loss of one failure domain explains it.
     */
    private static final int MIN_MASS_FAILURE_COUNT = 8;

    private static final long MASS_FAILURE_DELAY_MILLIS = 4_000;

    /** A {@code replacement} came to a vacant stream with an empty store, so no partition has just ended for it. */
    private record Standby(
            int nodeId,
            long witnessEndMillis,
            long lastMessageMillis,
            boolean current,
            boolean disconnected,
            boolean claiming,
            boolean replacement) {}

    private final GroupTerm term;
    private final Map<Integer, ShardSession> sessions;
    private final Map<Integer, Map<Integer, Standby>> standbysByShard = new TreeMap<>();
    private final Map<Integer, Long> nextOfferMillisByShard = new HashMap<>();
    private final Map<Integer, Long> cutOffMillisByShard = new HashMap<>();
    private final Map<Integer, String> ownerDomainsByShard = new HashMap<>();
    private long reconcileMillis;
    private long massFailureUntilMillis = Long.MIN_VALUE;

    FailoverControl(GroupTerm term, Map<Integer, ShardSession> sessions) {
        this.term = term;
        this.sessions = sessions;
        reconcileMillis = term.startMillis;
    }

    /**
     * Starts the standby's observation of the owner's lease while a new leader still waits for its witnesses. No offer
     * follows before {@link #onFollow} has taken it as current.
     */
    void recordPresence(int shardId, StreamMessage.Follow follow) {
        if (follow.ownerDomain().isEmpty()) {
            ownerDomainsByShard.remove(shardId);
        } else if (sessions.containsKey(shardId)) {
            ownerDomainsByShard.put(shardId, follow.ownerDomain());
        }
        if (follow.current() && sessions.containsKey(shardId)) {
            putStandby(shardId, false, follow.disconnected(), false, false);
        }
    }

    private void putStandby(int shardId, boolean current, boolean disconnected, boolean claiming, boolean replacement) {
        long now = term.node.getMonotonicMillis();
        int nodeId = term.node.shardAddresses().getNodeId(shardId);
        Map<Integer, Standby> standbys = standbysByShard.computeIfAbsent(shardId, _ -> new TreeMap<>());
        Standby previous = standbys.get(nodeId);
        long witnessEndMillis = now - term.startMillis <= DISCOVERY_MILLIS
                ? Math.max(term.inheritedMillis + Leases.EXPIRY_MILLIS, now + MIN_WITNESS_MILLIS)
                : now + Leases.EXPIRY_MILLIS;
        standbys.put(
                nodeId,
                new Standby(
                        nodeId,
                        previous == null ? witnessEndMillis : previous.witnessEndMillis,
                        now,
                        current && !disconnected,
                        disconnected,
                        claiming,
                        previous == null ? replacement : previous.replacement));
    }

    /** The group must have checked the receipt of {@code follow}. */
    void onFollow(ShardSession session, StreamMessage.Follow follow) {
        int shardId = session.getId();
        Lineage lineage = term.state.getStreamLineages().get(shardId);
        if (follow.layoutDigest() != term.state.getLayout().getInitialDigest()) {
            return;
        } else if (lineage.getLastBranch().equals(Branch.INITIAL)) {
            // No receipt can identify this history before its first branch, so it cannot be followed.
            if (follow.claiming() && !session.getStream().mayHoldLease()) {
                term.node.send(shardId, new StreamMessage.StreamOffered());
            }
            return;
        }
        putStandby(
                shardId,
                follow.current(),
                follow.disconnected(),
                follow.claiming(),
                follow.receipt().getWriterEpoch() == 0 && isVacant(session));
        term.node.send(
                shardId,
                new StreamMessage.Followed(
                        follow.followId(),
                        term.number,
                        lineage,
                        session.getStream().getState().endPosition(),
                        term.node.getClusterMillisOrUnknown()));
        if (follow.current() && follow.cutOffCallerCount() > 0) {
            reportCutOffCallers(session, follow.cutOffCallerCount(), term.node.getMonotonicMillis());
        }
    }

    /** In a large partition between the services, moves would only exchange the callers that are cut off. */
    private void reportCutOffCallers(ShardSession session, int callerCount, long nowMillis) {
        int shardId = session.getId();
        cutOffMillisByShard.put(shardId, nowMillis);
        cutOffMillisByShard.values().removeIf(millis -> nowMillis - millis > MASS_FAILURE_DELAY_MILLIS);
        if (cutOffMillisByShard.size() < MIN_MASS_FAILURE_COUNT || 4 * cutOffMillisByShard.size() <= sessions.size()) {
            term.node.sendToShard(
                    term.node.shardAddresses().getOwnerNodeId(shardId),
                    shardId,
                    new StreamMessage.CallersCutOff(
                            session.getStream().getState().writerEpoch(), callerCount));
        }
    }

    /**
     * Returns whether the sender of {@code request} must stand by, since another node has the stream or is to get it.
     */
    boolean isReservedForOtherNode(ShardSession session, StreamMessage.OpenStream request) {
        int shardId = session.getId();
        int nodeId = term.node.shardAddresses().getNodeId(shardId);
        StreamSession stream = session.getStream();
        if (request.processId() == stream.getState().processId() || stream.isChangingOwner()) {
            return false;
        } else if (stream.mayHoldLease() && term.node.shardAddresses().getOwnerNodeId(shardId) != nodeId) {
            return true;
        }
        // A process that has just started may have an empty store, and would block the keys while it fills that.
        long now = term.node.getMonotonicMillis();
        Map<Integer, Standby> standbys = standbysByShard.getOrDefault(shardId, Map.of());
        return !standbys.containsKey(nodeId)
                && standbys.values().stream().anyMatch(standby -> standby.current && hasWitnessedLease(standby, now));
    }

    /** Call it before anything else that acts on unresponsive owners. */
    void reconcile() {
        long now = term.node.getMonotonicMillis();
        long gapMillis = now - reconcileMillis;
        reconcileMillis = now;
        if (gapMillis > PAUSE_MILLIS) {
            sessions.values().forEach(session -> session.getStream().excludePause(gapMillis));
        }
        if (gapMillis == 0) {
            return;
        }
        // At the start of a term, no owner has had the time to respond.
        if (now - term.startMillis >= Leases.EXPIRY_MILLIS / 2 || now - term.inheritedMillis >= Leases.EXPIRY_MILLIS) {
            detectMassFailure(now);
        }
        standbysByShard.values().removeIf(standbys -> {
            standbys.values().removeIf(standby -> now - standby.lastMessageMillis > STANDBY_TIMEOUT_MILLIS);
            return standbys.isEmpty();
        });
        standbysByShard.keySet().forEach(shardId -> offerStreamIfVacant(shardId, now));
    }

    /** Returns whether a standby may soon get a stream, which a change of leader would delay by another lease. */
    boolean isFailoverPending() {
        long now = term.node.getMonotonicMillis();
        return standbysByShard.keySet().stream()
                .map(sessions::get)
                .filter(Objects::nonNull)
                .mapToLong(session -> session.getStream().getUnresponsiveMillis(now))
                .anyMatch(millis -> millis > 2 * Leases.HEARTBEAT_MILLIS && millis < MASS_FAILURE_DELAY_MILLIS);
    }

    /** The coordinator gives these a new standby, if it finds their processes late or disconnected too. */
    List<Integer> listVacantShardIds() {
        return sessions.values().stream()
                .filter(this::isVacant)
                .map(ShardSession::getId)
                .toList();
    }

    private boolean isVacant(ShardSession session) {
        StreamSession stream = session.getStream();
        return standbysByShard.getOrDefault(session.getId(), Map.of()).values().stream()
                        .allMatch(Standby::disconnected)
                && hasOwnerTimedOut(stream, term.node.getMonotonicMillis())
                && stream.getState().writerEpoch() > 0
                && !stream.getState().released();
    }

    private boolean hasOwnerTimedOut(StreamSession stream, long nowMillis) {
        return stream.getUnresponsiveMillis(nowMillis)
                >= Leases.EXPIRY_MILLIS + (nowMillis < massFailureUntilMillis ? MASS_FAILURE_DELAY_MILLIS : 0);
    }

    /** Offers a released stream without waiting for the next reconciliation. */
    void onAppended(int shardId) {
        if (term.state.getStream(shardId).released()) {
            offerStreamIfVacant(shardId, term.node.getMonotonicMillis());
        }
    }

    private void detectMassFailure(long nowMillis) {
        if (isMajorityUnresponsive(nowMillis, null)
                && ownerDomainsByShard.values().stream()
                        .distinct()
                        .allMatch(domain -> isMajorityUnresponsive(nowMillis, domain))) {
            massFailureUntilMillis = nowMillis + MASS_FAILURE_DELAY_MILLIS;
        }
    }

    /** Without an {@code excludedDomain}, the majority must also have {@link #MIN_MASS_FAILURE_COUNT} owners. */
    private boolean isMajorityUnresponsive(long nowMillis, @Nullable String excludedDomain) {
        int openCount = 0;
        int unresponsiveCount = 0;
        for (ShardSession session : sessions.values()) {
            long unresponsiveMillis = session.getStream().getUnresponsiveMillis(nowMillis);
            if (unresponsiveMillis < MASS_FAILURE_DELAY_MILLIS
                    && !session.getStream().getState().released()
                    && (excludedDomain == null || !excludedDomain.equals(ownerDomainsByShard.get(session.getId())))) {
                openCount++;
                unresponsiveCount += unresponsiveMillis > Leases.EXPIRY_MILLIS / 2 ? 1 : 0;
            }
        }
        return 2 * unresponsiveCount > openCount
                && (excludedDomain != null || unresponsiveCount >= MIN_MASS_FAILURE_COUNT);
    }

    private void offerStreamIfVacant(int shardId, long nowMillis) {
        ShardSession session = sessions.get(shardId);
        if (session == null) {
            return;
        }
        StreamSession stream = session.getStream();
        boolean released = stream.getState().released();
        if ((!released && !hasOwnerTimedOut(stream, nowMillis))
                || stream.mayHoldLease()
                || stream.isChangingOwner()
                || nowMillis < nextOfferMillisByShard.getOrDefault(shardId, Long.MIN_VALUE)) {
            return;
        }
        standbysByShard.getOrDefault(shardId, Map.of()).values().stream()
                .filter(standby -> standby.current
                        && ((released && standby.claiming)
                                || standby.replacement
                                || hasWitnessedLease(standby, nowMillis)))
                .max(Comparator.comparing(Standby::claiming).thenComparingLong(Standby::lastMessageMillis))
                .ifPresent(standby -> {
                    nextOfferMillisByShard.put(shardId, nowMillis + OFFER_INTERVAL_MILLIS);
                    term.node.sendToShard(standby.nodeId, shardId, new StreamMessage.StreamOffered());
                });
    }

    private static boolean hasWitnessedLease(Standby standby, long nowMillis) {
        return nowMillis >= standby.witnessEndMillis;
    }
}
