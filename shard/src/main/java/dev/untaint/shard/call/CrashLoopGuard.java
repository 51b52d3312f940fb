package dev.untaint.shard.call;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.CallId;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.store.JournalLayout;
import dev.untaint.model.store.Table;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Stops a child request whose step ends or blocks each process that runs it, or always times out. Its sender would
 * otherwise deliver it for ever. Owner thread only.
 *
 * <p>A new owner records the start and the end of each step that an earlier owner may have begun. A step that was open
 * at a crash then runs alone among those, so that the count of the step that causes the crashes grows, and no other.
 * After two crashes it also starts apart from all other steps of the shard, since a client's request may cause them.
 */
final class CrashLoopGuard {
    private static final int MAX_CRASH_COUNT = 4;
    private static final int ISOLATION_CRASH_COUNT = 2;

    /** An isolated step waits for the running ones for this long at most, and then holds new ones for as long. */
    private static final long MAX_ISOLATION_MILLIS = 1_000;

    private static final int MAX_TIMEOUT_COUNT = 6;

    /** A step that is slow only at times, as on busy cores, is repeated for at least this long. */
    private static final long MIN_RETRY_MILLIS = 120_000;

    /** Senders and callers repeat what a crash has interrupted well within this time. */
    private static final long WATCH_MILLIS = 300_000;

    /** The count of a step stays after its end, until this many newer ones displace it. */
    private static final int MAX_TIMED_OUT_CALLS = 10_000;

    /** {@code position} is that of the record of its start, and {@code recordCount} that of its call before it. */
    private record OpenStep(int crashCount, long position, int recordCount) {}

    private final CallComponents parts;
    private final SessionScope session;
    private final ShardContext context;
    private final Map<Call, OpenStep> openSteps = new HashMap<>();
    private final LinkedHashMap<StepId, Timeouts> timeoutsByStep = new LinkedHashMap<>();

    private record StepId(long requestId, String callPath, int recordCount) {}

    private record Timeouts(int count, long firstMillis) {}

    /** What earlier owners have recorded. It is loaded before this one records anything. */
    private @Nullable Map<CallId, Integer> crashCounts;

    private long startClusterMillis;
    private long watchEndMillis;
    private boolean exclusive;

    /** Until {@code isolationEndMillis}, no other call starts a step. */
    private @Nullable Call isolatedCall;

    private long isolationEndMillis;

    /** The record of the last end of a step. */
    private long endPosition;

    CrashLoopGuard(CallComponents parts) {
        this.parts = parts;
        session = parts.session;
        context = parts.context;
    }

    /** The session has recovered. */
    void start() {
        startClusterMillis = context.getClusterMillis();
        watchEndMillis = context.getMonotonicMillis() + WATCH_MILLIS;
    }

    boolean isWatching() {
        return context.getMonotonicMillis() < watchEndMillis;
    }

    /** Returns whether {@code call} must not run any code now, because another call's step is isolated. */
    @SuppressWarnings("ReferenceEquality")
    boolean holdsCall(Call call, long nowMillis) {
        return isolatedCall != null && isolatedCall != call && nowMillis < isolationEndMillis;
    }

    /** Returns false if the call must wait before its next step, or is no longer admitting. */
    boolean admitsStep(Call call, Attempt attempt) {
        if (!call.isInChildRequest() || attempt.hasRecordedStep || attempt.stopped) {
            return true;
        }
        OpenStep step = openSteps.get(call);
        if (step != null) {
            return session.stream.isDurable(step.position);
        } else if (Math.max(call.childDueMillis, Ids.getTimeMillis(call.request.id())) >= startClusterMillis
                || !isWatching()) {
            return true;
        }
        int crashCount;
        try {
            crashCount = getCrashCounts().getOrDefault(new CallId(call.request.id(), call.path), 0);
        } catch (RuntimeException error) {
            parts.runner.abortOnStoreError(call, error);
            return false;
        }
        if (crashCount >= MAX_CRASH_COUNT) {
            String reason = "a step of handler " + call.handler + " was running at " + crashCount
                    + " failures of its process in a row";
            call.enterState(Call.State.WAITING);
            session.execute(() -> parts.resumption.stop(call, reason));
        } else if (!exclusive
                && (crashCount == 0 || (openSteps.isEmpty() && session.stream.isDurable(endPosition)))
                && (crashCount < ISOLATION_CRASH_COUNT || tryIsolate(call))) {
            exclusive = crashCount > 0;
            long position = appendCount(call, crashCount + 1);
            openSteps.put(call, new OpenStep(crashCount, position, call.transcript.recordCount));
            session.stream.requestDurable(position);
        }
        return false;
    }

    /** Holds the other calls, and returns whether their running steps have ended or had their time. */
    @SuppressWarnings("ReferenceEquality")
    private boolean tryIsolate(Call call) {
        long now = context.getMonotonicMillis();
        if (isolatedCall == null || isolatedCall.hasEnded()) {
            isolatedCall = call;
            isolationEndMillis = now + MAX_ISOLATION_MILLIS;
        } else if (isolatedCall != call) {
            return false;
        }
        if (now < isolationEndMillis
                && parts.runner.getCalls().stream().anyMatch(other -> other.getState() == Call.State.RUNNING)) {
            return false;
        }
        isolationEndMillis = now + MAX_ISOLATION_MILLIS;
        return true;
    }

    /** The call's step has ended in any way, or the call has ended before it. */
    void onStepEnded(Call call) {
        OpenStep step = openSteps.isEmpty() ? null : openSteps.remove(call);
        if (step == null || session.isClosed()) {
            return;
        }
        // Another attempt would repeat a step without a record, so the count belongs to a later step.
        boolean recorded = call.transcript.recordCount > step.recordCount;
        if (recorded) {
            Objects.requireNonNull(call.attempt).hasRecordedStep = true;
            getCrashCounts().remove(new CallId(call.request.id(), call.path));
        }
        endPosition = appendCount(call, recorded ? 0 : step.crashCount);
        if (step.crashCount > 0) {
            session.stream.awaitDurable(endPosition, () -> {
                exclusive = false;
                isolatedCall = null;
            });
        }
    }

    /** Counts a timeout or a full heap in the running step of a child's call. Returns whether it must not run again. */
    boolean isLastAttempt(Call call) {
        StepId id = new StepId(call.request.id(), call.path, call.transcript.recordCount);
        long now = context.getMonotonicMillis();
        Timeouts timeouts = timeoutsByStep.merge(
                id, new Timeouts(1, now), (earlier, _) -> new Timeouts(earlier.count + 1, earlier.firstMillis));
        if (timeoutsByStep.size() > MAX_TIMED_OUT_CALLS) {
            timeoutsByStep.pollFirstEntry();
        }
        return timeouts.count >= MAX_TIMEOUT_COUNT && now - timeouts.firstMillis >= MIN_RETRY_MILLIS;
    }

    private long appendCount(Call call, int count) {
        return session.stream.append(new StreamRecord.StepAttempted(call.request.id(), call.path, call.key, count));
    }

    private Map<CallId, Integer> getCrashCounts() {
        if (crashCounts == null) {
            Map<CallId, Integer> counts = new HashMap<>();
            context.store.scan(Table.OPEN_STEP.getPrefix(), (key, value) -> {
                counts.put(
                        new CallId(Table.parseId(key), JournalLayout.parseCallPath(key)),
                        JournalLayout.parseAttemptCount(value));
                return true;
            });
            crashCounts = counts;
        }
        return crashCounts;
    }
}
