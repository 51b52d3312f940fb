package dev.untaint.model.repair;

import dev.untaint.model.spill.MemoryBudget;
import dev.untaint.model.spill.SpillArena;
import dev.untaint.model.spill.SpillException;
import dev.untaint.model.spill.SpillFile;
import org.jspecify.annotations.Nullable;

/**
 * Moves the content of {@link MemberBatch}es to spill files. Batches have many users and no owner, so a file is freed
 * when the collector finds all its batches unreachable. Thread-safe.
 */
public final class BatchSpiller {
    private static final long MAX_FILE_BYTES = 128 << 20;

    private final MemoryBudget budget;
    private @Nullable SpillArena arena;
    private long usedBytes;

    public BatchSpiller(MemoryBudget budget) {
        this.budget = budget;
    }

    /**
     * Does nothing if the budget has no disk space. Not for the owner thread.
     *
     * @throws SpillException if the disk cannot take {@code batch}, which stays valid
     */
    public synchronized void spill(MemberBatch batch) {
        if (arena == null || usedBytes >= MAX_FILE_BYTES) {
            SpillFile file = budget.createSpillFile();
            if (file == null) {
                return;
            }
            arena = new SpillArena(file);
            usedBytes = 0;
        }
        usedBytes += batch.getHeapBytes();
        batch.spillTo(arena);
    }
}
