package dev.untaint.core.group;

import dev.untaint.core.message.ControlMessage;
import dev.untaint.core.repair.Closure;
import java.util.Collection;
import java.util.List;

/** Decides when a group's history expires, and how far back a new run may reach. It lasts for one term. */
final class HistoryExpiry {
    private static final long INTERVAL_MILLIS = 1_000;

    /** A shard that is fetching the base state would have to start again whenever that state changes. */
    private static final long FETCH_PIN_MILLIS = 5_000;

    private final GroupTerm term;
    private long checkedMillis;
    private long proposedBeforeMillis;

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

    void reconcile(ControlMessage.GroupDirective directive, Collection<ShardSession> sessions) {
        long now = term.node.getMonotonicMillis();
        if (now - checkedMillis < INTERVAL_MILLIS || term.state.getLayout().isPinningHistory()) {
            return;
        }
        checkedMillis = now;
        if (sessions.stream().anyMatch(session -> session.getStream().getFetchMillis() > now - FETCH_PIN_MILLIS)) {
            return;
        }
        GroupState state = term.state;
        List<Closure> closures = state.getClosures();
        long offset =
                Closure.findCleanOffset(closures, state.getHistory().findFirstOffset(directive.expireBeforeMillis()));
        if (offset > state.getExpiredOffset()
                || closures.stream().anyMatch(closure -> state.isObsolete(closure, directive.obsoleteEpoch()))) {
            long beforeMillis = offset > 0 ? directive.expireBeforeMillis() : 0;
            proposedBeforeMillis = Math.max(proposedBeforeMillis, beforeMillis);
            term.propose(new GroupCommand.Expire(offset, beforeMillis, directive.obsoleteEpoch()), () -> {});
        }
    }
}
