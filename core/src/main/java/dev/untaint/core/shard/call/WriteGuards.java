package dev.untaint.core.shard.call;

import dev.untaint.core.message.StreamMessage;
import dev.untaint.core.record.ByteSlice;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.resubmission.KeyWrites;
import dev.untaint.core.shard.stream.SessionScope;
import dev.untaint.core.shard.stream.ShardContext;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The surviving writes to the keys that resubmitted requests visit. A key's guard gets every step from its creation on,
 * and the group supplies all before it, so a step that holds the key's lock sees each earlier write, even a live one
 * that is not durable yet. Nothing here is durable, and guards that are not used leave memory.
 */
final class WriteGuards {
    private static final int MAX_BATCH_KEYS = 256;
    private static final int MAX_GUARDS = 20_000;
    private static final int MAX_FIELDS = 2 * KeyWrites.MAX_FIELDS;
    private static final int MAX_REPEATED_STEPS = 100_000;
    private static final long IDLE_MILLIS = 30_000;
    private static final long RESEND_MILLIS = 250;

    private static final class Guard {
        final KeyWrites writes;
        boolean loaded;
        long usedMillis;

        Guard(KeyWrites writes) {
            this.writes = writes;
        }
    }

    private final CallComponents parts;
    private final SessionScope session;
    private final ShardContext context;

    /** The least recently used first. Only loaded guards are evicted. Waiting calls bound the others. */
    private final LinkedHashMap<String, Guard> guards = new LinkedHashMap<>();

    /** Digests of the ended steps that a {@link ReadOrder} may wait for, oldest first. */
    private final LongLinkedOpenHashSet repeatedSteps = new LongLinkedOpenHashSet();

    private final ArrayDeque<String> unloadedKeys = new ArrayDeque<>();
    private StreamMessage.@Nullable KeyWritesLookup lookup;
    private long resendMillis;
    private int epoch;

    /** The monotonic time before which no step starts to wait for an earlier write of its own request. */
    long orderBackoffEndMillis = Long.MIN_VALUE;

    /** Like {@link #orderBackoffEndMillis}, for the predecessors of a {@link ReadOrder}. */
    long readOrderBackoffEndMillis = Long.MIN_VALUE;

    WriteGuards(CallComponents parts) {
        this.parts = parts;
        session = parts.session;
        context = parts.context;
    }

    /** Returns null, and retries the parked calls later, if the key's writes have to be loaded first. */
    @Nullable KeyWrites findWrites(String key) {
        followEpoch();
        Guard guard = guards.get(key);
        if (guard == null) {
            guard = new Guard(new KeyWrites(context.info.service(), key));
            unloadedKeys.add(key);
            session.schedule(0, this::startLookup);
        }
        guard.usedMillis = context.getMonotonicMillis();
        guards.putLast(key, guard);
        return guard.loaded ? guard.writes : null;
    }

    void onStep(StreamRecord.Step step, long position) {
        Guard guard = guards.isEmpty() ? null : guards.get(step.key());
        if (guard != null) {
            guard.writes.addStep(step, position);
            Rerun rerun = step.request().rerun();
            if (rerun != null && !rerun.orderedWrites().isEmpty()) {
                // At one step per tick, a long chain of waits would exceed their timeout.
                session.execute(parts.admission::retryParkedCalls);
            }
        }
    }

    void addRepeatedStep(Rerun rerun, long stepSite) {
        repeatedSteps.add(computeStepDigest(rerun, stepSite));
        if (repeatedSteps.size() > MAX_REPEATED_STEPS) {
            repeatedSteps.removeFirstLong();
        }
    }

    boolean hasRepeatedStep(Rerun rerun, long stepSite) {
        return repeatedSteps.contains(computeStepDigest(rerun, stepSite));
    }

    private static long computeStepDigest(Rerun rerun, long stepSite) {
        return ByteSlice.computeHash(stepSite, Long.toString(rerun.requestId()));
    }

    /** A repair changes which writes survive. */
    private void followEpoch() {
        if (epoch != parts.repair.getEpoch()) {
            epoch = parts.repair.getEpoch();
            guards.clear();
            unloadedKeys.clear();
            lookup = null;
        }
    }

    private void startLookup() {
        if (lookup != null || unloadedKeys.isEmpty()) {
            return;
        }
        List<String> keys = new ArrayList<>();
        while (!unloadedKeys.isEmpty() && keys.size() < MAX_BATCH_KEYS) {
            keys.add(unloadedKeys.removeFirst());
        }
        var message = new StreamMessage.KeyWritesLookup(
                context.createMessageId(), epoch, session.stream.getLastPosition(), keys);
        lookup = message;
        resendMillis = context.getMonotonicMillis() + RESEND_MILLIS;
        session.stream.awaitDurable(message.position(), () -> context.group.send(message));
    }

    void onResult(StreamMessage.KeyWritesResult result) {
        if (lookup == null || lookup.lookupId() != result.lookupId()) {
            return;
        }
        for (int index = 0; index < result.writesByKey().size(); index++) {
            Guard guard = Objects.requireNonNull(guards.get(lookup.keys().get(index)));
            result.writesByKey().get(index).forEach(guard.writes::addField);
            guard.loaded = true;
        }
        // The result may cover only the first keys.
        lookup.keys()
                .subList(result.writesByKey().size(), lookup.keys().size())
                .reversed()
                .forEach(unloadedKeys::addFirst);
        lookup = null;
        parts.admission.retryParkedCalls();
        evictExcessFields();
        startLookup();
    }

    private void evictExcessFields() {
        long fieldCount = guards.values().stream()
                .mapToLong(guard -> guard.writes.getFieldCount())
                .sum();
        for (Iterator<Guard> eldest = guards.values().iterator(); fieldCount > MAX_FIELDS && eldest.hasNext(); ) {
            Guard guard = eldest.next();
            if (guard.loaded) {
                fieldCount -= guard.writes.getFieldCount();
                eldest.remove();
            }
        }
    }

    void onTick(long nowMillis) {
        followEpoch();
        if (lookup != null && nowMillis >= resendMillis) {
            resendMillis = nowMillis + RESEND_MILLIS;
            context.group.send(lookup);
        }
        while (!guards.isEmpty()) {
            Guard eldest = guards.firstEntry().getValue();
            if (!eldest.loaded || (guards.size() <= MAX_GUARDS && nowMillis - eldest.usedMillis < IDLE_MILLIS)) {
                return;
            }
            guards.pollFirstEntry();
        }
    }
}
