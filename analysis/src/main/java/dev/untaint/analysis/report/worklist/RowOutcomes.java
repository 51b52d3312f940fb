package dev.untaint.analysis.report.worklist;

import dev.untaint.analysis.report.scan.ReportMemory;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The effects that a worklist has listed without a recorded success, and what is known of them since. An outcome is no
 * {@link RowEvent}, because the sign-off that records it must still cover the row.
 */
public final class RowOutcomes {
    private static final long ENTRY_BYTES = 96;

    /** Whether an effect has reached its receiver. */
    public enum Outcome {
        UNKNOWN,
        EXECUTED,
        NOT_EXECUTED
    }

    private static final class Entry {
        Outcome outcome = Outcome.UNKNOWN;
        int outcomeEpoch;

        @Nullable String key;
    }

    private final Long2ObjectMap<Entry> entriesById = new Long2ObjectOpenHashMap<>();
    private final ReportMemory.Allocation allocation;
    private long byteCount;

    RowOutcomes(ReportMemory.Allocation allocation) {
        this.allocation = allocation;
    }

    public void addEffect(long effectId) {
        entriesById.putIfAbsent(effectId, new Entry());
        byteCount += ENTRY_BYTES;
        allocation.growTo(byteCount);
    }

    /** Ignores an effect that was not {@link #addEffect added}. */
    public void setKey(long effectId, String key) {
        Entry entry = entriesById.get(effectId);
        if (entry != null && entry.key == null) {
            entry.key = key;
            byteCount += 2L * key.length();
            allocation.growTo(byteCount);
        }
    }

    /** Ignores an effect that was not {@link #addEffect added}. The latest {@code epoch} counts. */
    public void setOutcome(long effectId, int epoch, boolean isExecuted) {
        Entry entry = entriesById.get(effectId);
        if (entry != null && epoch >= entry.outcomeEpoch) {
            entry.outcomeEpoch = epoch;
            entry.outcome = isExecuted ? Outcome.EXECUTED : Outcome.NOT_EXECUTED;
        }
    }

    /** Returns null if the effect's outcome was known when it was listed. */
    public @Nullable Outcome findOutcome(long effectId) {
        Entry entry = entriesById.get(effectId);
        return entry == null ? null : entry.outcome;
    }

    /** Returns null unless a shard has a pairing of the effect. */
    public @Nullable String findKey(long effectId) {
        Entry entry = entriesById.get(effectId);
        return entry == null ? null : entry.key;
    }

    public LongStream streamIds() {
        return entriesById.keySet().longStream();
    }

    LongStream streamDecidedIds() {
        return streamIds().filter(id -> findOutcome(id) != Outcome.UNKNOWN);
    }
}
