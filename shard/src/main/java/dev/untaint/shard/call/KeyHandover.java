package dev.untaint.shard.call;

import dev.untaint.model.id.Ids;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.protocol.message.StreamMessage.KeyDrain;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The source shard's part in a split. While a directive names a range of keys, it holds new calls and effect attempts
 * on them, and reports once the {@link HandoverRule} waits for no running one. Afterwards it redirects the calls for
 * keys that it has given up. Only a directive ends a drain, and a new session serves nothing before its first
 * directive.
 */
public final class KeyHandover {
    private static final Logger LOG = LoggerFactory.getLogger(KeyHandover.class);
    private static final long POLL_MILLIS = 2;
    private static final int MAX_LOGGED_CALLS = 5;

    /** A drain that follows another within this time is a further attempt of the same split. */
    private static final long MAX_RETRY_MILLIS = 30_000;

    private final CallComponents parts;
    private final SessionScope session;
    private final ShardContext context;

    /** The calls on draining keys that may run, by request id. */
    private final Map<Long, List<Call>> running = new HashMap<>();

    private @Nullable KeyDrain drain;
    private StreamMessage.@Nullable KeysDrained report;
    private boolean queriesFlushed;
    private boolean polling;
    private long firstDrainMillis;
    private long drainMillis = Long.MIN_VALUE;

    KeyHandover(CallComponents parts) {
        this.parts = parts;
        session = parts.session;
        context = parts.context;
    }

    public void onDirective(@Nullable KeyDrain next) {
        if (!Objects.equals(drain, next)) {
            if (drain != null && report == null) {
                logBlockingCalls();
            }
            if (next != null) {
                long now = context.getMonotonicMillis();
                firstDrainMillis = drainMillis < now - MAX_RETRY_MILLIS ? now : firstDrainMillis;
                drainMillis = now;
            }
            drain = next;
            session.clock.setSplitting(next != null);
            report = null;
            queriesFlushed = false;
            running.clear();
            parts.runner.getCalls().stream()
                    .filter(call -> call.stepCount > 0 && isDraining(call.key))
                    .forEach(this::addRunningCall);
            parts.effects.releaseHeldEffects();
            session.execute(parts.admission::retryParkedCalls);
        }
        if (!polling) {
            pollDrain();
        }
    }

    private void logBlockingCalls() {
        HandoverRule rule = createRule();
        long now = context.getMonotonicMillis();
        List<String> descriptions = running.values().stream()
                .flatMap(List::stream)
                .filter(call -> !call.hasEnded() && (call.executionEnded || !rule.canLeaveCall(call, now)))
                .limit(MAX_LOGGED_CALLS)
                .map(call -> "handler " + call.handler + " in request " + Ids.formatRequestId(call.request.id()))
                .toList();
        LOG.warn(
                "An attempt to split {} has ended before its keys were idle; running calls: {}, running effects: {}",
                context.info.getName(),
                descriptions,
                parts.effects.isAttempting(this::isDraining));
    }

    public boolean isDraining(String key) {
        return drain != null && Topology.getSplitHash(key) >= drain.firstHash();
    }

    public boolean isDrained(String key) {
        return (report != null && isDraining(key)) || !context.ownsKey(key);
    }

    boolean defersExchange(Call call) {
        return isDraining(call.key) && createRule().defersExchange(call, parts.runner.getCalls());
    }

    private HandoverRule createRule() {
        return new HandoverRule(drainMillis, isOverdue());
    }

    private boolean isOverdue() {
        return context.getMonotonicMillis() - firstDrainMillis >= HandoverRule.REPEATABLE_WORK_TIMEOUT_MILLIS;
    }

    /** Returns whether a call must wait for the drain. A running call may wait for other calls of its request. */
    boolean holdsCall(Call call) {
        if (call.stepCount > 0 || !isDraining(call.key)) {
            return false;
        }
        boolean awaited =
                running.getOrDefault(call.request.id(), List.of()).stream().anyMatch(other -> !other.hasEnded());
        if (awaited) {
            addRunningCall(call);
        }
        return !awaited;
    }

    private void addRunningCall(Call call) {
        List<Call> calls = running.computeIfAbsent(call.request.id(), _ -> new ArrayList<>());
        if (!calls.contains(call)) {
            calls.add(call);
        }
    }

    private void pollDrain() {
        polling = false;
        if (drain == null) {
            return;
        }
        if (report == null && finishDrain()) {
            report = new StreamMessage.KeysDrained(drain.sequence(), session.stream.getLastPosition());
            session.stream.flush();
        }
        if (report != null) {
            context.group.send(report);
        } else {
            polling = true;
            session.schedule(POLL_MILLIS, this::pollDrain);
        }
    }

    /** Returns false, and ends no call, while the drain must wait. */
    private boolean finishDrain() {
        running.values().removeIf(calls -> calls.stream().allMatch(Call::hasEnded));
        List<Call> calls = parts.runner.getCalls().stream()
                .filter(call ->
                        running.getOrDefault(call.request.id(), List.of()).contains(call))
                .toList();
        HandoverRule rule = createRule();
        long now = context.getMonotonicMillis();
        // A child whose handler has ended has no journal, so this shard could not resume it if the split is aborted.
        if (!calls.stream().allMatch(call -> !call.executionEnded && rule.canLeaveCall(call, now))
                || (!isOverdue() && parts.effects.isAttempting(this::isDraining))) {
            return false;
        }
        running.clear();
        calls.forEach(parts.runner::suspendForSplit);
        if (!queriesFlushed) {
            queriesFlushed = true;
            parts.queryBuffer.flush();
        }
        return true;
    }
}
