package dev.untaint.core.shard;

import dev.untaint.core.record.Op;
import dev.untaint.core.repair.FeedItem;
import dev.untaint.core.repair.FeedItem.Compensation;
import dev.untaint.core.repair.FeedItem.OperationCall;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2ObjectArrayMap;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What a repair has staged on this shard: compensations by key, and members' effects. It is only in memory; after a
 * crash the group sends a new feed. The activation takes it over as it is, and the sweep empties it.
 */
final class StagedFeed {
    private static final int MAX_ARRAY_MAP_FIELDS = 8;

    private final ServiceCode code;
    private final Map<String, Map<String, Compensation>> compensations = new HashMap<>();
    /** In the order of staging. It may name a key twice, or one that has no compensations left. */
    private final ArrayDeque<String> sweepOrder = new ArrayDeque<>();

    private final Long2ObjectLinkedOpenHashMap<FeedItem.MemberEffect> effects = new Long2ObjectLinkedOpenHashMap<>();
    /** By key and field: an operation that the compensation needs and the service lacks. */
    private final LinkedHashMap<List<String>, String> missingOperations = new LinkedHashMap<>();

    private long chunkCount;

    StagedFeed(ServiceCode code) {
        this.code = code;
    }

    long getChunkCount() {
        return chunkCount;
    }

    void addChunk(byte[] items) {
        chunkCount++;
        for (FeedItem item : FeedItem.CHUNK_CODEC.decode(items)) {
            switch (item) {
                case Compensation compensation -> {
                    forgetMissingOperation(compensation.key(), compensation.field());
                    putCompensation(compensation, compensation.operations());
                }
                case FeedItem.Extension extension -> extend(extension);
                case FeedItem.Withdrawal(String key, String field) -> {
                    forgetMissingOperation(key, field);
                    compensations.computeIfPresent(key, (_, fields) -> {
                        fields.remove(field);
                        return fields.isEmpty() ? null : fields;
                    });
                }
                case FeedItem.MemberEffect effect -> effects.put(effect.effectId(), effect);
            }
        }
    }

    private void extend(FeedItem.Extension extension) {
        Compensation previous = getCompensations(extension.key()).get(extension.field());
        if (previous == null) {
            throw new IllegalStateException(
                    "the feed extends field " + extension.field() + ", which has no compensation");
        }
        // The decoder's list belongs to this feed, and copying it for each extension would take quadratic time.
        previous.operations().addAll(extension.operations());
        putCompensation(
                new Compensation(
                        previous.key(),
                        previous.field(),
                        extension.expectedVersion(),
                        previous.base(),
                        previous.operations()),
                extension.operations());
    }

    private void putCompensation(Compensation compensation, List<OperationCall> newOperations) {
        String key = compensation.key();
        Map<String, Compensation> fields = compensations.get(key);
        if (fields == null) {
            fields = new Object2ObjectArrayMap<>(1);
            compensations.put(key, fields);
            sweepOrder.add(key);
        } else if (fields.size() == MAX_ARRAY_MAP_FIELDS) {
            fields = new LinkedHashMap<>(fields);
            compensations.put(key, fields);
        }
        fields.put(compensation.field(), compensation);
        for (OperationCall call : newOperations) {
            if (!code.hasOperation(call.operation())) {
                missingOperations.put(List.of(key, compensation.field()), call.operation());
            }
        }
    }

    private void forgetMissingOperation(String key, String field) {
        if (!missingOperations.isEmpty()) {
            missingOperations.remove(List.of(key, field));
        }
    }

    /** Returns why the feed cannot be applied, or an empty string. */
    String getProblem() {
        return missingOperations.isEmpty()
                ? ""
                : "the service has no operation "
                        + missingOperations.firstEntry().getValue();
    }

    /** Returns whether {@code reads} of {@code key} observe a field that has a compensation. */
    boolean isObserved(String key, List<Op> reads) {
        Map<String, Compensation> fields = getCompensations(key);
        return !fields.isEmpty()
                && reads.stream().anyMatch(read -> !(read instanceof Op.FieldOp op) || fields.containsKey(op.field()));
    }

    boolean hasCompensations() {
        return !compensations.isEmpty();
    }

    /** Returns the compensations of {@code key} by field, in the order of staging. */
    Map<String, Compensation> getCompensations(String key) {
        return compensations.getOrDefault(key, Map.of());
    }

    void removeCompensations(String key) {
        compensations.remove(key);
    }

    ArrayDeque<String> getSweepOrder() {
        return sweepOrder;
    }

    /** Returns the members' effects that are not resolved, by effect id. */
    Long2ObjectLinkedOpenHashMap<FeedItem.MemberEffect> getEffects() {
        return effects;
    }
}
