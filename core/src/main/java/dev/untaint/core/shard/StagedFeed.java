package dev.untaint.core.shard;

import dev.untaint.core.codec.ByteReader;
import dev.untaint.core.record.Op;
import dev.untaint.core.repair.FeedItem;
import dev.untaint.core.repair.FeedItem.Compensation;
import dev.untaint.core.repair.FeedItem.OperationCall;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a repair has staged on this shard: compensations by key, and members' effects. It is only in memory; after a
 * crash the group sends a new feed. The activation takes it over as it is, and the sweep empties it.
 *
 * <p>A key's compensations are either all encoded or all decoded. They are decoded when they become many, have
 * operations, or are used.
 */
final class StagedFeed {
    private final ServiceCode code;
    private final EncodedCompensations encoded = new EncodedCompensations();
    private final Map<String, Map<String, Compensation>> decoded = new HashMap<>();
    /** The decoded keys that the sweep has yet to visit. Some may have no compensations left. */
    private final ArrayDeque<String> unsweptKeys = new ArrayDeque<>();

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

    /** {@code chunk} is in the format of {@link FeedItem#CHUNK_CODEC}. */
    void addChunk(byte[] chunk) {
        chunkCount++;
        ByteReader reader = new ByteReader(chunk);
        for (int remaining = reader.readLength(); remaining > 0; remaining--) {
            int offset = reader.getPosition();
            switch (EncodedCompensations.ITEM_CODEC.read(reader)) {
                case Compensation compensation -> {
                    String key = compensation.key();
                    if (!compensation.operations().isEmpty()
                            || decoded.containsKey(key)
                            || !encoded.tryAdd(key, chunk, offset)) {
                        missingOperations.remove(List.of(key, compensation.field()));
                        putDecoded(compensation, compensation.operations());
                    }
                }
                case FeedItem.Extension extension -> extend(extension);
                case FeedItem.Withdrawal(String key, String field) -> withdraw(key, field);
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
        putDecoded(
                new Compensation(
                        previous.key(),
                        previous.field(),
                        extension.expectedVersion(),
                        previous.base(),
                        previous.operations()),
                extension.operations());
    }

    private void withdraw(String key, String field) {
        missingOperations.remove(List.of(key, field));
        Map<String, Compensation> fields = getCompensations(key);
        if (fields.containsKey(field)) {
            fields.remove(field);
        }
        if (fields.isEmpty()) {
            decoded.remove(key);
        }
    }

    private void putDecoded(Compensation compensation, List<OperationCall> newOperations) {
        String key = compensation.key();
        Map<String, Compensation> fields = getCompensations(key);
        if (fields.isEmpty()) {
            fields = new LinkedHashMap<>();
            decoded.put(key, fields);
            unsweptKeys.add(key);
        }
        fields.put(compensation.field(), compensation);
        for (OperationCall call : newOperations) {
            if (!code.hasOperation(call.operation())) {
                missingOperations.put(List.of(key, compensation.field()), call.operation());
            }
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
        return !decoded.isEmpty() || !encoded.isEmpty();
    }

    /** Returns the compensations of {@code key} by field. */
    Map<String, Compensation> getCompensations(String key) {
        Map<String, Compensation> fields = decoded.get(key);
        if (fields == null) {
            fields = decodeKey(key);
            if (!fields.isEmpty()) {
                unsweptKeys.add(key);
            }
        }
        return fields;
    }

    private Map<String, Compensation> decodeKey(String key) {
        Map<String, Compensation> fields = encoded.remove(key);
        if (!fields.isEmpty()) {
            decoded.put(key, fields);
        }
        return fields;
    }

    /** For a key that {@link #getCompensations} has returned. */
    void removeCompensations(String key) {
        decoded.remove(key);
    }

    boolean hasUnsweptKeys() {
        return encoded.hasNextKey() || !unsweptKeys.isEmpty();
    }

    /** Makes the sweep visit {@code keys} again. */
    void returnUnsweptKeys(List<String> keys) {
        unsweptKeys.addAll(keys);
    }

    /** Returns the next key for the sweep, which may have been compensated meanwhile, or null if there is none. */
    @Nullable String takeUnsweptKey() {
        String key = encoded.takeNextKey();
        if (key == null) {
            return unsweptKeys.poll();
        }
        decodeKey(key);
        return key;
    }

    /** Returns the members' effects that are not resolved, by effect id. */
    Long2ObjectLinkedOpenHashMap<FeedItem.MemberEffect> getEffects() {
        return effects;
    }
}
