package dev.untaint.core.group;

import dev.untaint.core.history.History;
import dev.untaint.core.trace.WarmUpTrace;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one {@link WarmUpTrace} in a leader's term, on one background thread, once the history is large enough. A repair
 * ends it. It runs on the owner thread: see journal/tracer-warm-up.md.
 */
final class TracerWarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(TracerWarmUp.class);

    /** After a failover, shards reconnect and the coordinator restarts its runs. Both come first. */
    private static final long MIN_TERM_MILLIS = 10_000;

    private static final int BUDGET_DIVISOR = 8;

    private final GroupTerm term;
    private final long startMillis;
    private boolean started;
    private boolean idle;

    TracerWarmUp(GroupTerm term) {
        this.term = term;
        startMillis = term.node.getMonotonicMillis();
    }

    /** {@code isIdle} says that the group has no run and no unfinished repair. */
    void reconcile(boolean isIdle) {
        idle = isIdle;
        if (started || !idle || term.node.getMonotonicMillis() - startMillis < MIN_TERM_MILLIS) {
            return;
        }
        History history = term.state.getHistory();
        if (history.getEndOffset() - history.getStartOffset() >= WarmUpTrace.HISTORY_BYTES) {
            started = true;
            advance(new WarmUpTrace(
                    history,
                    term.state.getLayout().getTopology(),
                    term.state.getClosures(),
                    term.node.tracerBudget().getMaxBytes() / BUDGET_DIVISOR));
        }
    }

    private void advance(WarmUpTrace trace) {
        term.submitRead(
                trace::advance,
                hasWork -> {
                    if (!hasWork) {
                        LOG.info("Warmed up the tracer of log group {}", term.node.getGroup());
                    } else if (idle) {
                        advance(trace);
                    }
                },
                // Unlike a run, it does not keep its records from expiring or moving to another group.
                error -> LOG.info("Ended the warm-up of the tracer early", error));
    }
}
