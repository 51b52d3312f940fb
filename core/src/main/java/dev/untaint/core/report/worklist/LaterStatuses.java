package dev.untaint.core.report.worklist;

import dev.untaint.core.report.scan.ReportMemory;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The newest status of each effect of a worklist that a later repair has listed, or an operator has released. */
public final class LaterStatuses {
    public static final String RELEASED = "released";

    private static final long ENTRY_BYTES = 128;

    /**
     * One version of an effect's status.
     *
     * @param epoch that of the repair that has listed the effect, or that had held a released one
     * @param isPaired the repaired history has an emit that relies on the attempted effect
     */
    public record Entry(int epoch, String status, boolean isPaired, long timeMillis) {}

    private final Long2ObjectOpenHashMap<Entry> entriesById = new Long2ObjectOpenHashMap<>();
    private final ReportMemory.Allocation allocation;

    LaterStatuses(EffectIdStorage storage) {
        allocation = storage.createAllocation();
    }

    public void addEntry(long effectId, Entry entry) {
        entriesById.merge(effectId, entry, (first, second) -> first.epoch > second.epoch ? first : second);
        allocation.growTo(ENTRY_BYTES * entriesById.size());
    }

    /** Reopens each paired effect that was signed off earlier, since its signer may have reversed it. */
    public void addRepetitions(Repetitions repetitions) {
        entriesById.forEach((effectId, entry) -> {
            if (entry.isPaired) {
                repetitions.addRepetition(effectId, entry.timeMillis);
            }
        });
    }

    public @Nullable String findStatus(long effectId) {
        Entry entry = entriesById.get(effectId);
        return entry == null ? null : entry.status;
    }

    LongStream streamIds() {
        return entriesById.keySet().longStream();
    }
}
