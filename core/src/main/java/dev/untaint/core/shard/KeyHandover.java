package dev.untaint.core.shard;

import dev.untaint.core.cluster.Topology;
import dev.untaint.core.message.StreamMessage;
import dev.untaint.core.message.StreamMessage.KeyDrain;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The source shard's part in a split. While a directive names a range of keys, it holds new calls and effect attempts
 * on them, and reports once the running ones have ended. Afterwards it redirects the calls for keys that it has given
 * up. Only a directive ends a drain, and a new session serves nothing before its first directive.
 */
final class KeyHandover {
    private static final long POLL_MILLIS = 2;

    private final Session session;
    private final ShardContext context;

    /** The calls on draining keys that may run, by request id. */
    private final Map<Long, List<Call>> running = new HashMap<>();

    private @Nullable KeyDrain drain;
    private StreamMessage.@Nullable KeysDrained report;
    private boolean queriesFlushed;
    private boolean polling;

    KeyHandover(Session session, ShardContext context) {
        this.session = session;
        this.context = context;
    }

    void onDirective(@Nullable KeyDrain next) {
        if (!Objects.equals(drain, next)) {
            drain = next;
            report = null;
            queriesFlushed = false;
            running.clear();
            session.calls.getCalls().stream()
                    .filter(call -> call.stepCount > 0 && isDraining(call.key))
                    .forEach(this::addRunningCall);
            session.effects.releaseHeldEffects();
            session.execute(session.admission::retryParkedCalls);
        }
        if (!polling) {
            pollDrain();
        }
    }

    boolean isDraining(String key) {
        return drain != null && Topology.getSplitHash(key) >= drain.firstHash();
    }

    boolean ownsKey(String key) {
        return context.topology.followSplits(context.info.id(), key) == context.info.id();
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
        if (report == null && isDrained()) {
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

    private boolean isDrained() {
        running.values().removeIf(calls -> calls.stream().allMatch(Call::hasEnded));
        if (!running.isEmpty() || session.effects.isAttempting(this::isDraining)) {
            return false;
        }
        if (!queriesFlushed) {
            queriesFlushed = true;
            session.queryBuffer.flush();
        }
        return true;
    }
}
