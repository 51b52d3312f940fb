package dev.untaint.control.group;

import dev.untaint.model.repair.Policy;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.StreamMessage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * A group's part in the {@link Policy}, for one term: saves the coordinator's in the log, answers the shards' questions
 * about it, and reports how far they follow it.
 */
final class PolicyParticipant {
    private final GroupTerm term;
    private final Collection<ShardSession> sessions;
    private final HoldChecks holdChecks;
    private final ActivityWatcher activity;
    private final PinChecks pinChecks;
    private ControlMessage.PolicyDirective directive = ControlMessage.PolicyDirective.EMPTY;
    private long proposedVersion;

    PolicyParticipant(GroupTerm term, Collection<ShardSession> sessions, Collection<TraceRun> runs) {
        this.term = term;
        this.sessions = sessions;
        holdChecks = new HoldChecks(term, sessions, runs);
        activity = new ActivityWatcher(term);
        pinChecks = new PinChecks(term);
    }

    /** Call it before the directive's layout is proposed, so that no stream arrives before the policy. */
    void onDirective(ControlMessage.PolicyDirective next) {
        directive = next;
        holdChecks.onDirective(next.clearance());
        if (next.policy().version() > Math.max(term.state.getPolicy().version(), proposedVersion)) {
            proposedVersion = next.policy().version();
            term.propose(new GroupCommand.SavePolicy(next.policy()), term.loop::requestRun);
        }
    }

    void onRequest(int shardId, StreamMessage.PolicyRequest request) {
        switch (request) {
            case StreamMessage.HoldCheck check -> holdChecks.add(shardId, check);
            case StreamMessage.RunningRequests running -> holdChecks.onRunningRequests(shardId, running);
        }
    }

    void reconcile() {
        Policy saved = term.state.getPolicy();

        if (!saved.containments().isEmpty()) {
            for (ShardSession session : sessions) {
                if (session.getPolicyStatus().version() < saved.version()) {
                    // A closed stream is served again only after a directive, which has the policy.
                    session.closeIfUnresponsive(null);
                }
            }
        }
        holdChecks.reconcile();
        activity.reconcile(directive.watches());
        pinChecks.reconcile(directive.pinCheck());
    }

    private ControlMessage.HoldReport createHoldReport() {
        long effectCount = 0;
        long childCount = 0;
        List<String> uncounted = new ArrayList<>();
        Policy policy = term.state.getPolicy();
        for (ShardSession session : policy.containments().isEmpty() ? List.<ShardSession>of() : sessions) {
            StreamMessage.PolicyStatus status = session.getPolicyStatus();
            StreamMessage.HeldCounts held = status.held();
            if (held != null && status.version() == policy.version() && !session.isDown()) {
                effectCount += held.effectCount();
                childCount += held.childCount();
            } else if (session.getStream().getState().endPosition() > 0) {
                uncounted.add(session.describe());
            }
        }
        return new ControlMessage.HoldReport(
                effectCount,
                childCount,
                uncounted,
                holdChecks.getProgress(),
                holdChecks.getOldestUnfinishedIds(),
                holdChecks.hasDependentRequests(),
                holdChecks.hasOldDependentRequests(),
                holdChecks.getOldestMemberMillis(),
                term.state.getExpiredBeforeMillis(),
                term.state.getLineage().getAcceptance().timeMillis());
    }

    ControlMessage.PolicyReport createReport() {
        Policy policy = term.state.getPolicy();
        List<String> lagging = new ArrayList<>();
        for (ShardSession session : sessions) {
            StreamMessage.PolicyStatus status = session.getPolicyStatus();
            StreamSession stream = session.getStream();
            if (status.version() < policy.version()
                    && (policy.containments().isEmpty() ? stream.mayHoldLease() : !stream.isOffline())) {
                lagging.add(session.describe());
            }
        }
        return new ControlMessage.PolicyReport(
                policy.version(),
                lagging,
                createHoldReport(),
                activity.listActiveRepairIds(),
                pinChecks.createReport(sessions));
    }
}
