package dev.untaint.core.shard;

import dev.untaint.core.codec.ByteReader;
import dev.untaint.core.record.Op;
import dev.untaint.core.repair.FeedItem;
import dev.untaint.core.repair.FeedItem.Compensation;
import dev.untaint.core.repair.FeedItem.OperationCall;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What a repair has staged on this shard: compensations by key, and members' effects. It is only in memory; after a
 * crash the group sends a new feed. The activation takes it over as it is, and the sweep empties it.
 *
 * <p>A key's compensations are either all encoded or all decoded. They are decoded when they become many, have
 * operations, or are used.
 */
final class StagedFeed {
    /** A key for the sweep. {@code item} is {@link EncodedCompensations#NONE} if its compensations are decoded. */
    record StagedKey(String key, int item, List<Compensation> compensations) {
        boolean isEncoded() {
            return item != EncodedCompensations.NONE;
        }
    }

    private final ServiceCode code;
    private final EncodedCompensations encoded = new EncodedCompensations();
    private final Map<String, Map<String, Compensation>> decoded = new HashMap<>();
    /** The decoded keys that the sweep has yet to visit. Some may have no compensations left. */
    private final ArrayDeque<String> unsweptKeys = new ArrayDeque<>();

    private final StagedEffects effects;
    /** By key and field: an operation that the compensation needs and the service lacks. */
    private final LinkedHashMap<List<String>, String> missingOperations = new LinkedHashMap<>();

    private long chunkCount;
    private int[] sweepOrder = new int[0];
    private int sweptCount;

    StagedFeed(ServiceCode code) {
        this.code = code;
        effects = new StagedEffects(code);
    }

    long getChunkCount() {
        return chunkCount;
    }

    /** {@code chunk} is in the format of {@link FeedItem#CHUNK_CODEC}. */
    void addChunk(byte[] chunk, LongPredicate isEffectExecuted) {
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
                case FeedItem.MemberEffect effect -> effects.add(effect, isEffectExecuted);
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
        if (fields.isEmpty()) {
            return false;
        }
        // Linking a lambda here would deoptimize every step at the start of the first repair.
        for (Op read : reads) {
            if (!(read instanceof Op.FieldOp op) || fields.containsKey(op.field())) {
                return true;
            }
        }
        return false;
    }

    boolean hasCompensations() {
        return !decoded.isEmpty() || encoded.hasPendingKeys();
    }

    /** Returns the compensations of {@code key} by field. */
    Map<String, Compensation> getCompensations(String key) {
        Map<String, Compensation> fields = decoded.get(key);
        if (fields != null) {
            return fields;
        }
        List<Compensation> compensations = encoded.remove(key);
        if (compensations.isEmpty()) {
            return Map.of();
        }
        fields = new LinkedHashMap<>(4);
        for (Compensation compensation : compensations) {
            fields.put(compensation.field(), compensation);
        }
        decoded.put(key, fields);
        unsweptKeys.add(key);
        return fields;
    }

    /** For a key that {@link #getCompensations} has returned. */
    void removeCompensations(String key) {
        decoded.remove(key);
    }

    EncodedCompensations getEncoded() {
        return encoded;
    }

    /** Takes the result of {@link EncodedCompensations#createSortTask}. Until then the sweep gets only decoded keys. */
    void setSweepOrder(int[] items) {
        sweepOrder = items;
    }

    /** Returns the next pending key for the sweep, or null if there is none now. */
    @Nullable StagedKey takeUnsweptKey() {
        for (String key = unsweptKeys.poll(); key != null; key = unsweptKeys.poll()) {
            Map<String, Compensation> fields = decoded.get(key);
            if (fields != null) {
                return new StagedKey(key, EncodedCompensations.NONE, List.copyOf(fields.values()));
            }
        }
        while (sweptCount < sweepOrder.length) {
            int item = sweepOrder[sweptCount++];
            if (encoded.isPending(item)) {
                List<Compensation> compensations = encoded.decodeChain(item);
                return new StagedKey(compensations.getFirst().key(), item, compensations);
            }
        }
        return null;
    }

    /** Returns false once the key has been compensated, or has been decoded, which queues it for the sweep again. */
    boolean isPending(StagedKey staged) {
        return staged.isEncoded() ? encoded.isPending(staged.item()) : decoded.containsKey(staged.key());
    }

    /** The records up to {@code position} have applied the compensations of a pending key. */
    void markApplied(StagedKey staged, long position) {
        if (staged.isEncoded()) {
            encoded.markApplied(staged.item(), position);
        } else {
            removeCompensations(staged.key());
        }
    }

    StagedEffects getEffects() {
        return effects;
    }
}
