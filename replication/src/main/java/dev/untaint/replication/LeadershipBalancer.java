package dev.untaint.replication;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Transfers leadership: to a successor that a {@link Verdict} names, or else to the group's preferred replica, so that
 * leaders stay spread over the log machines. It runs on a thread of its own in each replica, and stores nothing.
 *
 * <p>A return to the preferred replica needs an idle state machine here, and a preferred replica that is fit, is at its
 * vote floor, is ready to lead and applies each entry within one check interval, all for the period that {@link
 * TransferSchedule} sets. A transfer is an ordinary election, so safety depends on none of these conditions.
 */
final class LeadershipBalancer {
    private static final Logger LOG = LoggerFactory.getLogger(LeadershipBalancer.class);
    static final long CHECK_INTERVAL_MILLIS = 250;

    private static final long DRAIN_TIMEOUT_MILLIS = 100;
    private static final long ELECTION_TIMEOUT_MILLIS = 400;
    private static final int MAX_STOP_ATTEMPTS = 2 * ReplicaOptions.REPLICA_COUNT;
    /** How far the successor of a stopping leader may lag at first. Then it may lag by a check interval. */
    private static final long MAX_STOP_LAG_MILLIS = 60;

    /** See {@link RaftReplica#setVerdict}. */
    record Verdict(List<Integer> successors, Set<Integer> unfitReplicas) {}

    private final ReplicaOptions options;
    private final PeerNetwork network;
    private final TransferSchedule schedule = new TransferSchedule();
    private long previousAppliedIndex;

    LeadershipBalancer(ReplicaOptions options, PeerNetwork network) {
        this.options = options;
        this.network = network;
    }

    /** Answers a leader's check. A replica that is not ready refuses the request. */
    static void handleReadinessCheck(RatisSession session, PeerConnection connection, boolean isUnfit)
            throws IOException {
        long requiredIndex = connection.getInput().readLong();
        session.checkHealth();
        StateMachineDriver driver = session.getDriver();
        if (isUnfit
                || !session.isCaughtUp()
                || driver.getAppliedIndex() < requiredIndex
                || !driver.testMachine(CheckpointedStateMachine::isReadyToLead)) {
            throw new IOException("this replica is not ready to lead from index " + requiredIndex);
        }
        connection.beginReply();
    }

    /** Checks the conditions, and transfers leadership if that is due. Blocks for at most a few seconds. */
    void runCheck(@Nullable RatisSession session, Verdict verdict) {
        Proposer proposer = session == null ? null : session.getDriver().getProposer();
        long nowMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
        if (session == null || proposer == null) {
            schedule.recordCheck(false, nowMillis);
            return;
        }
        StateMachineDriver driver = session.getDriver();
        long requiredIndex = previousAppliedIndex;
        previousAppliedIndex = driver.getAppliedIndex();
        for (int successor : verdict.successors) {
            // A slow disk would never let the entries in flight commit in time. The successor commits them.
            if (isReplicaReady(successor, requiredIndex) && transferLeadership(session, proposer, successor, false)) {
                return;
            }
        }
        boolean conditionsHold = options.replica() != options.preferredLeader()
                && !verdict.unfitReplicas.contains(options.preferredLeader())
                && isReplicaReady(options.preferredLeader(), requiredIndex)
                && driver.testMachine(CheckpointedStateMachine::isLeaderIdle);
        if (schedule.recordCheck(conditionsHold, nowMillis)) {
            var _ = transferLeadership(session, proposer, options.preferredLeader(), true);
        }
    }

    /** Passes leadership to a replica that is ready, so that a stop causes no election timeout. Blocks. */
    void transferBeforeStop(RatisSession session, Verdict verdict) {
        for (int attempt = 0; attempt < MAX_STOP_ATTEMPTS; attempt++) {
            Proposer proposer = session.getDriver().getProposer();
            int replica = (options.preferredLeader() + attempt) % ReplicaOptions.REPLICA_COUNT;
            boolean isSkipped = attempt < ReplicaOptions.REPLICA_COUNT && verdict.unfitReplicas.contains(replica);
            if (proposer != null && replica != options.replica() && !isSkipped) {
                long requiredIndex = session.getDriver().getAppliedIndex();
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(
                        attempt < ReplicaOptions.REPLICA_COUNT ? MAX_STOP_LAG_MILLIS : CHECK_INTERVAL_MILLIS));
                if (isReplicaReady(replica, requiredIndex) && transferLeadership(session, proposer, replica, true)) {
                    return;
                }
            }
        }
    }

    private boolean isReplicaReady(int replica, long requiredIndex) {
        try (PeerConnection connection = network.connect(replica)) {
            connection.beginRequest(PeerConnection.RequestType.CHECK_READINESS);
            connection.getOutput().writeLong(requiredIndex);
            connection.awaitReply();
            return true;
        } catch (IOException e) {
            LOG.debug("{}: replica {} is not ready", options.groupName(), replica, e);
            return false;
        }
    }

    /** Commands that are proposed meanwhile are lost with the term, or are committed if the transfer fails. */
    private boolean transferLeadership(RatisSession session, Proposer proposer, int replica, boolean awaitsCommits) {
        long startNanos = System.nanoTime();
        try {
            if (!proposer.pause(DRAIN_TIMEOUT_MILLIS, awaitsCommits)) {
                throw new IOException("entries were still in flight after " + DRAIN_TIMEOUT_MILLIS + " ms");
            }
            session.transferLeadership(replica, ELECTION_TIMEOUT_MILLIS);
            LOG.info(
                    "{}: transferred leadership to replica {} in {} ms",
                    options.groupName(),
                    replica,
                    TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
            return true;
        } catch (IOException | RuntimeException e) {
            LOG.warn("{}: the leadership transfer was not confirmed: {}", options.groupName(), e.toString());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            proposer.resume();
        }
        return false;
    }
}
