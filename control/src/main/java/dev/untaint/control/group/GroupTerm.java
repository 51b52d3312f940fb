package dev.untaint.control.group;

import dev.untaint.model.id.Stamp;
import dev.untaint.model.id.Timestamps;
import dev.untaint.protocol.environment.CorruptHistoryException;
import dev.untaint.protocol.environment.Leases;
import dev.untaint.protocol.environment.LogNodeContext;
import dev.untaint.protocol.environment.ReconcileLoop;
import dev.untaint.protocol.environment.ReplicatedLog;
import dev.untaint.protocol.environment.UnreadableHistoryException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** What the parts of a group's leader share during one term. It runs on the owner thread. */
final class GroupTerm {
    /** However long the election took, a running owner gets two heartbeats to reach the new leader. */
    private static final long MAX_INHERITED_MILLIS = Leases.EXPIRY_MILLIS - 2 * Leases.HEARTBEAT_MILLIS;

    final LogNodeContext node;
    final GroupState state;
    final ReplicatedLog log;
    final long number;
    final ReconcileLoop loop;
    final TimelineRecorder timelines;

    final long startMillis;

    /**
     * The earlier leaders had received every append that they acknowledged at this time. It is at most {@link
     * #MAX_INHERITED_MILLIS} before the start.
     */
    final long inheritedMillis;

    /** The drivers that have a reservation of the memory budget. */
    final List<TracingDriver> tracerDrivers = new ArrayList<>();

    /** One entry for each unapplied proposal. The log applies them in order. */
    private final ArrayDeque<Runnable> continuations = new ArrayDeque<>();

    private long stampCount;
    private long latestRequestMillis;

    GroupTerm(
            LogNodeContext node,
            GroupState state,
            ReplicatedLog log,
            long number,
            TimelineRecorder timelines,
            Runnable reconcile) {
        this.timelines = timelines;
        this.node = node;
        this.state = state;
        this.log = log;
        this.number = number;
        long commandAgeMillis = log.getCommandAgeMillis();
        startMillis = node.getMonotonicMillis();
        inheritedMillis = startMillis - Math.min(commandAgeMillis, MAX_INHERITED_MILLIS);
        this.loop = new ReconcileLoop(node.environment().clock(), reconcile);
    }

    /** Runs {@code onApplied} right after {@code command} is applied, unless the term ends first. */
    void propose(GroupCommand command, Runnable onApplied) {
        continuations.add(onApplied);
        log.propose(number, GroupCommand.CODEC.encode(command));
    }

    void onApplied() {
        continuations.remove().run();
    }

    /** Also stops the drivers whose work has ended nodes, so it must precede each of their calls. */
    void releaseTracers(Predicate<RunDriver> isDropped) {
        tracerDrivers.stream().filter(isDropped).forEach(RunDriver::releaseMemory);
        tracerDrivers.removeIf(isDropped);
        Set<String> activeWork = new HashSet<>();
        for (TracingDriver driver : tracerDrivers) {
            String refusal = driver.isComputing() ? node.crashes().findRefusal(driver.getWorkName()) : "";
            if (!refusal.isEmpty()) {
                driver.refuse(refusal);
            } else if (driver.isComputing()) {
                activeWork.add(driver.getWorkName());
            }
        }
        node.crashes().setActiveWork(activeWork);
    }

    void recordRequestTime(long timeMillis) {
        latestRequestMillis = Math.max(latestRequestMillis, timeMillis);
    }

    /** See {@link LogGroup#getLatestRequestMillis}. The appends of earlier terms are bounded by the clock skew. */
    long getLatestRequestMillis() {
        long remainingMillis = startMillis + Timestamps.MAX_SKEW_MILLIS - node.getMonotonicMillis();
        OptionalLong nowMillis = node.clusterClock().findMillis();
        return nowMillis.isEmpty()
                ? Long.MAX_VALUE
                : Math.max(latestRequestMillis, nowMillis.getAsLong() + remainingMillis);
    }

    Stamp createStamp() {
        return new Stamp(number, ++stampCount);
    }

    /** Reads the history on another thread. No callback runs after the term has ended, or the disk has failed. */
    <T> void submitRead(Supplier<T> task, Consumer<T> onSuccess, Consumer<RuntimeException> onFailure) {
        node.environment()
                .background()
                .submit(
                        task,
                        result -> {
                            if (!loop.isStopped()) {
                                onSuccess.accept(result);
                            }
                        },
                        error -> {
                            if (loop.isStopped()) {
                                return;
                            }
                            if (error instanceof CorruptHistoryException) {
                                log.reportCorruption(error.toString());
                            } else if (!(error instanceof UnreadableHistoryException)) {
                                onFailure.accept(error);
                            }
                        });
    }

    /** Runs {@code task} on another thread, even if the term ends. */
    void runInBackground(Runnable task) {
        submitRead(
                () -> {
                    task.run();
                    return task;
                },
                _ -> {},
                error -> {
                    throw error;
                });
    }
}
