package dev.untaint.control.group;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.report.WarmUpSummary;
import dev.untaint.analysis.trace.WarmUpTrace;
import dev.untaint.model.id.Stamp;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.environment.LogNodeContext;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one {@link WarmUpTrace} in a replica's life, on one background thread, once the history is large enough. A
 * leader then runs a {@link WarmUpSummary}. A repair ends both. It runs on the owner thread: see
 * journal/tracer-warm-up.md.
 */
final class TracerWarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(TracerWarmUp.class);
    /** After a start, shards reconnect and the coordinator resumes its runs. Both come first. */
    private static final long LEADER_DELAY_MILLIS = 10_000;

    /** A follower needs the tracer only after a failover, and may share its machine with a leader. */
    private static final long FOLLOWER_DELAY_MILLIS = 40_000;

    private static final int BUDGET_DIVISOR = 8;

    private final LogNodeContext node;
    private final GroupState state;
    private final long startMillis;
    private boolean started;
    private boolean ended;
    private boolean idle;
    private boolean leads;

    TracerWarmUp(LogNodeContext node, GroupState state) {
        this.node = node;
        this.state = state;
        startMillis = node.getMonotonicMillis();
    }

    /** Takes each applied entry, of which the shards' heartbeats cause several per second. */
    void onApplied(@Nullable GroupLeader leader) {
        History history = state.getHistory();
        if (ended || history.getEndOffset() - history.getStartOffset() < WarmUpTrace.HISTORY_BYTES) {
            return;
        }
        leads = leader != null;
        idle = leader != null
                ? leader.isIdle()
                : state.getSavedRunId().equals(Stamp.ZERO) && state.findUnfinished() == null;
        long delayMillis = leader != null ? LEADER_DELAY_MILLIS : FOLLOWER_DELAY_MILLIS;
        if (!started && idle && node.getMonotonicMillis() - startMillis >= delayMillis) {
            started = true;
            Topology topology = state.getLayout().getTopology();
            List<Closure> closures = state.getClosures();
            long maxBytes = node.tracerBudget().getMaxBytes() / BUDGET_DIVISOR;
            var trace = new WarmUpTrace(history, topology, closures, maxBytes);
            runWhileIdle(trace::advance, () -> {
                LOG.info("Warmed up the tracer of log group {}", node.getGroup());
                if (leads) {
                    var summary = new WarmUpSummary(
                            node.getGroup(), history, topology, trace.listSamples(), closures, maxBytes);
                    runWhileIdle(summary::advance, () -> {
                        ended = true;
                        LOG.info("Warmed up the summary of log group {}", node.getGroup());
                    });
                } else {
                    ended = true;
                }
            });
        }
    }

    /** Runs {@code step} until it returns false, and then {@code onComplete}. A repair ends the warm-up instead. */
    private void runWhileIdle(Supplier<Boolean> step, Runnable onComplete) {
        if (!idle) {
            ended = true;
            return;
        }
        node.environment()
                .background()
                .submit(
                        step,
                        hasWork -> {
                            if (hasWork) {
                                runWhileIdle(step, onComplete);
                            } else {
                                onComplete.run();
                            }
                        },
                        // Unlike a run, it does not keep its records from expiring or moving to another group.
                        error -> {
                            ended = true;
                            LOG.info("Ended the warm-up early", error);
                        });
    }
}
