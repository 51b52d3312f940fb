package dev.untaint.control.group;

import dev.untaint.analysis.history.History;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.message.ControlMessage;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** Decides when a group's history expires, and how far back a new run may reach. It lasts for one term. */
final class HistoryExpiry {
    private static final long INTERVAL_MILLIS = 1_000;

    /** A shard that is fetching the base state would have to start again whenever that state changes. */
    private static final long FETCH_PIN_MILLIS = 5_000;

    private final GroupTerm term;
    private long checkedMillis;
    private long proposedBeforeMillis;

    /** The records of worklists before this offset are retained, so the history may expire up to it. */
    private long retainedOffset;

    private boolean isRetaining;

    HistoryExpiry(GroupTerm term) {
        this.term = term;
        checkedMillis = term.node.getMonotonicMillis();
    }

    /** Returns the time before which a run that is promised {@code retainedFromMillis} may lack records, or 0. */
    long getCoveredFromMillis(long retainedFromMillis) {
        long expiredBeforeMillis = Math.max(proposedBeforeMillis, term.state.getExpiredBeforeMillis());
        boolean incomplete = expiredBeforeMillis > 0 || term.state.getHistory().findFirstOffset(retainedFromMillis) > 0;
        return incomplete ? Math.max(retainedFromMillis, expiredBeforeMillis) : 0;
    }

    void reconcile(
            ControlMessage.GroupDirective directive, Collection<ShardSession> sessions, Collection<TraceRun> runs) {
        long now = term.node.getMonotonicMillis();
        if (now - checkedMillis < INTERVAL_MILLIS || isPinned()) {
            return;
        }
        checkedMillis = now;
        if (sessions.stream().anyMatch(session -> session.getStream().getFetchMillis() > now - FETCH_PIN_MILLIS)) {
            return;
        }
        GroupState state = term.state;
        List<Closure> closures = state.getClosures();
        // The directive's policy may not be saved yet, or may be that of a deposed coordinator.
        long expireBeforeMillis = Stream.of(
                        state.getPolicy(), directive.policy().policy())
                .mapToLong(policy -> ContainmentTraces.select(policy, runs).getPinnedMillis())
                .reduce(directive.expireBeforeMillis(), Math::min);
        long dueOffset = state.getHistory().findFirstOffset(expireBeforeMillis);
        retainWorklists(dueOffset);
        long offset = Closure.findRequiredOffset(closures, Math.min(dueOffset, retainedOffset));
        if (offset > state.getExpiredOffset()
                || closures.stream().anyMatch(closure -> state.isObsolete(closure, directive.obsoleteEpoch()))) {
            long beforeMillis = offset > 0 ? expireBeforeMillis : 0;
            proposedBeforeMillis = Math.max(proposedBeforeMillis, beforeMillis);
            term.propose(new GroupCommand.Expire(offset, beforeMillis, directive.obsoleteEpoch(), true), () -> {});
        }
    }

    /** Starts to move {@link #retainedOffset} to {@code toOffset}. */
    private void retainWorklists(long toOffset) {
        int epoch = term.state.getEpoch();
        retainedOffset = Math.max(retainedOffset, epoch == 0 ? toOffset : term.state.getExpiredOffset());
        if (isRetaining || toOffset <= retainedOffset) {
            return;
        }
        isRetaining = true;
        History history = term.state.getHistory();
        Topology topology = term.state.getLayout().getTopology();
        List<Closure> closures = term.state.getSavedClosures();
        RetainedWorklists retained = term.state.getWorklists();
        long fromOffset = retainedOffset;
        Runnable onRetained = () -> {
            isRetaining = false;
            retainedOffset = toOffset;
        };
        term.submitRead(
                () -> retained.collectRecords(history, topology, closures, epoch, fromOffset, toOffset),
                added -> {
                    if (added.equals(RetainedWorklists.EMPTY)) {
                        onRetained.run();
                    } else {
                        term.propose(new GroupCommand.RetainWorklists(added), onRetained);
                    }
                },
                error -> {
                    throw error;
                });
    }

    /**
     * Compensations are computed from the history until the shards have applied them. The coordinator's time does not
     * cover that after an accepted loss, when the group applies repairs again that are done.
     */
    private boolean isPinned() {
        GroupState state = term.state;
        return state.getLayout().isPinningHistory()
                || state.getLineage().isResuming()
                || state.getPolicy().awaitsReapplication()
                || state.getPrepared() != null
                || state.findUnfinished() != null;
    }
}
