package dev.untaint.shard.repair;

import dev.untaint.model.repair.FeedItem.Compensation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The compensations of a feed that have not been applied, all without operations. Only the owner thread changes them.
 *
 * <p>A key's compensations are encoded, on disk, or decoded. Encoded ones are decoded when they become many or large,
 * change often, or are used. Those on disk are decoded page by page, and only after the activation.
 */
final class StagedCompensations {
    private static final int MAX_ENCODED_CHANGE_BYTES = 256 << 10;
    private static final int DECODED_KEY_BYTES = 250;
    private static final int DECODED_FIELD_BYTES = 170;
    /** Keys that cannot be compensated stay decoded, so the sweep stops reading the disk at this size. */
    private static final long MAX_READ_AHEAD_BYTES = 32 << 20;

    private static final class DecodedKey {
        final String key;
        /** Sorted, so that each slice reads a short range of the store. */
        final TreeMap<String, Compensation> fields = new TreeMap<>();
        /** What the sweep has taken out of {@link #fields}, and not yet applied. */
        final List<Slice> takenSlices = new ArrayList<>(0);

        /** Where the key's compensations continue on disk. */
        byte @Nullable [] nextEntry;

        boolean sliced;

        DecodedKey(String key) {
            this.key = key;
        }

        boolean hasUntakenFields() {
            return !fields.isEmpty() || nextEntry != null;
        }
    }

    private final EncodedCompensations encoded = new EncodedCompensations();
    private final @Nullable SpilledCompensations spilled;
    private final Map<String, DecodedKey> decoded = new HashMap<>();
    /** The decoded keys that the sweep has yet to visit. Some may have no compensations left. */
    private final ArrayDeque<DecodedKey> unsweptKeys = new ArrayDeque<>();
    /** The keys for which calls wait. They take turns. */
    private final ArrayDeque<DecodedKey> prioritizedKeys = new ArrayDeque<>();

    private long decodedBytes;
    private int[] sweepOrder = new int[0];
    private int sweptCount;

    /** {@code spilled} has all compensations, or is null for a feed in memory. */
    StagedCompensations(@Nullable SpilledCompensations spilled) {
        this.spilled = spilled;
    }

    @Nullable SpilledCompensations getSpilled() {
        return spilled;
    }

    EncodedCompensations getEncoded() {
        return encoded;
    }

    long getAllocatedBytes() {
        return encoded.getAllocatedBytes() + decodedBytes + (long) decoded.size() * DECODED_KEY_BYTES;
    }

    /** Adds or replaces the compensation that {@code chunk} has at {@code offset}. */
    void putEncoded(Compensation compensation, byte[] chunk, int offset) {
        if (compensation.getChangeBytes() > MAX_ENCODED_CHANGE_BYTES
                || (!decoded.isEmpty() && decoded.containsKey(compensation.key()))
                || !encoded.tryAdd(compensation.key(), chunk, offset)) {
            putDecoded(compensation);
        }
    }

    void putDecoded(Compensation compensation) {
        decodeKey(compensation.key());
        addField(compensation);
    }

    void remove(String key, String field) {
        DecodedKey state = decodeKey(key);
        if (state != null) {
            decodedBytes -= getDecodedBytes(state.fields.remove(field));
            removeIfEmpty(state);
        }
    }

    /** A null {@code field} stands for any. Only before the activation. */
    boolean contains(String key, @Nullable String field) {
        if (spilled != null) {
            return spilled.contains(key, field);
        }
        DecodedKey state = decoded.get(key);
        return state == null ? encoded.contains(key, field) : field == null || state.fields.containsKey(field);
    }

    /** Only before the activation. Another thread may call it while nothing changes. */
    @Nullable Compensation find(String key, String field) {
        if (spilled != null) {
            return spilled.find(key, field);
        }
        DecodedKey state = decoded.get(key);
        return state == null ? encoded.find(key, field) : state.fields.get(field);
    }

    /** Visits the compensations in memory, under the conditions of {@link #find}. */
    void forEachCompensation(Consumer<Compensation> visitor) {
        encoded.forEachCompensation(visitor);
        decoded.values().forEach(state -> state.fields.values().forEach(visitor));
    }

    boolean isEmpty() {
        return decoded.isEmpty() && !encoded.hasPendingKeys() && (spilled == null || !spilled.hasUnsweptKeys());
    }

    /** Returns all pending compensations of {@code key}, or null if they exceed one slice. */
    @Nullable List<Compensation> findRemainder(String key) {
        DecodedKey state = decodeKey(key);
        if (state == null && spilled != null) {
            addPage(spilled.takeKey(key));
            state = decoded.get(key);
        }
        if (state == null) {
            return List.of();
        }
        if (state.sliced || state.nextEntry != null || Slice.isFull(state.fields.size() - 1L, 0)) {
            return null;
        }
        if (state.takenSlices.isEmpty()) {
            Slice whole = new Slice(key, EncodedCompensations.NONE, List.copyOf(state.fields.values()), true);
            boolean isTooLarge = Slice.isFull(
                    0, whole.getChangeBytes() - whole.compensations().getLast().getChangeBytes());
            return isTooLarge ? null : whole.compensations();
        }
        return state.takenSlices.getFirst().compensations();
    }

    /** The result of {@link #findRemainder} has been applied. */
    void removeRemainder(String key, List<Compensation> remainder) {
        Objects.requireNonNull(decoded.remove(key)).fields.clear();
        releaseMemory(remainder);
    }

    /** Makes the sweep take the slices of {@code key} first, for which {@link #findRemainder} has returned null. */
    void prioritizeKey(String key) {
        prioritizedKeys.add(Objects.requireNonNull(decoded.get(key)));
    }

    /** Takes the result of {@link EncodedCompensations#createSortTask}. Until then the sweep gets only decoded keys. */
    void setSweepOrder(int[] items) {
        sweepOrder = items;
    }

    /** Returns the next slice for the sweep, or null if there is none now. */
    @Nullable Slice takeSlice() {
        for (DecodedKey state = prioritizedKeys.poll(); state != null; state = prioritizedKeys.poll()) {
            if (state.hasUntakenFields()) {
                prioritizedKeys.add(state);
                return cutSlice(state);
            }
        }
        for (DecodedKey state = unsweptKeys.peek(); state != null; state = unsweptKeys.peek()) {
            if (state.hasUntakenFields()) {
                return state.fields.isEmpty() && decodedBytes >= MAX_READ_AHEAD_BYTES && !state.takenSlices.isEmpty()
                        ? null
                        : cutSlice(state);
            }
            unsweptKeys.remove();
        }
        while (sweptCount < sweepOrder.length) {
            int item = sweepOrder[sweptCount++];
            if (encoded.isPending(item)) {
                List<Compensation> compensations = encoded.decodeChain(item);
                return new Slice(compensations.getFirst().key(), item, compensations, true);
            }
        }
        return null;
    }

    /** Reads more keys from the disk for {@link #takeSlice}. Returns false if there is nothing to read now. */
    boolean readUnsweptKeys() {
        if (spilled == null || !spilled.hasUnsweptKeys() || decodedBytes >= MAX_READ_AHEAD_BYTES) {
            return false;
        }
        addPage(spilled.takeUnsweptKeys());
        return true;
    }

    /** Returns false once the key has been compensated, or has been decoded, which queues it for the sweep again. */
    boolean isKeyPending(Slice slice) {
        return slice.isEncoded() ? encoded.isPending(slice.item()) : decoded.containsKey(slice.key());
    }

    /** The records up to {@code position} have applied a slice of a pending key. */
    void markApplied(Slice slice, long position) {
        if (slice.isEncoded()) {
            encoded.markApplied(slice.item(), position);
            return;
        }
        DecodedKey state = Objects.requireNonNull(decoded.get(slice.key()));
        state.takenSlices.remove(slice);
        releaseMemory(slice.compensations());
        removeIfEmpty(state);
    }

    private Slice cutSlice(DecodedKey state) {
        if (state.fields.isEmpty()) {
            addPage(Objects.requireNonNull(spilled).continueKey(state.key, Objects.requireNonNull(state.nextEntry)));
        }
        List<Compensation> compensations = new ArrayList<>();
        for (long changeBytes = 0; !state.fields.isEmpty() && !Slice.isFull(compensations.size(), changeBytes); ) {
            compensations.add(state.fields.pollFirstEntry().getValue());
            changeBytes += compensations.getLast().getChangeBytes();
        }
        state.sliced |= state.hasUntakenFields();
        state.takenSlices.add(new Slice(state.key, EncodedCompensations.NONE, compensations, !state.sliced));
        return state.takenSlices.getLast();
    }

    /** Returns null if {@code key} has no compensations in memory. */
    private @Nullable DecodedKey decodeKey(String key) {
        DecodedKey state = decoded.get(key);
        if (state == null) {
            for (Compensation compensation : encoded.remove(key)) {
                state = addField(compensation);
            }
        }
        return state;
    }

    private void addPage(SpilledCompensations.Page page) {
        DecodedKey last = null;
        for (Compensation compensation : page.compensations()) {
            last = addField(compensation);
        }
        if (last != null) {
            last.nextEntry = page.nextEntry();
        }
    }

    private DecodedKey addField(Compensation compensation) {
        DecodedKey state = decoded.get(compensation.key());
        if (state == null) {
            state = new DecodedKey(compensation.key());
            decoded.put(state.key, state);
            unsweptKeys.add(state);
        }
        // The copy shares the key and the empty list.
        Compensation copy = new Compensation(
                state.key,
                compensation.field(),
                compensation.expectedVersion(),
                compensation.base(),
                List.of(),
                compensation.realBytes());
        decodedBytes += getDecodedBytes(copy) - getDecodedBytes(state.fields.put(copy.field(), copy));
        return state;
    }

    private void removeIfEmpty(DecodedKey state) {
        if (!state.hasUntakenFields() && state.takenSlices.isEmpty()) {
            decoded.remove(state.key);
        }
    }

    private void releaseMemory(List<Compensation> compensations) {
        for (Compensation compensation : compensations) {
            decodedBytes -= getDecodedBytes(compensation);
        }
    }

    private static long getDecodedBytes(@Nullable Compensation compensation) {
        return compensation == null
                ? 0
                : (long) DECODED_FIELD_BYTES
                        + compensation.field().length()
                        + Compensation.getContentBytes(compensation.base());
    }
}
