package dev.untaint.analysis.trace.closure;

import dev.untaint.model.repair.MemberBatch;

/**
 * The sizes of a tracer's phases. A phase with many members or fields reads the history sequentially, so they are as
 * large as the memory budget allows: it is checked only between phases, and does not count their buffers.
 *
 * @param minBulkMembers a closure of this size is traced in <b>bulk</b>: all fields are folded to the end offset before
 *     the members that they yield are loaded. A smaller one is traced in about time order.
 */
public record PhaseLimits(long budgetBytes, int parallelism, int minBulkMembers) {
    private static final int DEFAULT_MIN_BULK_MEMBERS = 4_096;
    private static final int MIN_BATCH_MEMBERS_PER_THREAD = 4_096;
    private static final int MIN_FOLD_WORK_PER_THREAD = 32_768;
    private static final int MIN_EFFECT_BYTES = 1 << 20;

    public PhaseLimits(long budgetBytes, int parallelism) {
        this(budgetBytes, parallelism, DEFAULT_MIN_BULK_MEMBERS);
    }

    public int getMinBatchMembers() {
        return Math.min(MIN_BATCH_MEMBERS_PER_THREAD * parallelism, MemberBatch.MAX_SIZE);
    }

    /** Returns how many members are sorted for one pass over the write column. */
    public int getMaxPassMembers() {
        return Math.clamp(budgetBytes / 1_024, getMinBatchMembers(), 1 << 21);
    }

    /** Returns how many writes of members one phase should register. */
    public int getBatchWrites() {
        return Math.clamp(budgetBytes / 2_048, getMinBatchMembers(), 1 << 20);
    }

    /** Returns how many bytes of effects each of {@code taskCount} tasks may buffer. */
    public long getTaskEffectBytes(int taskCount) {
        return Math.max(MIN_EFFECT_BYTES, Math.min(budgetBytes / 16, 128 << 20) / taskCount);
    }

    /** Returns the units of work of each of {@code taskCount} tasks that fold. One unit loads up to 256 bytes. */
    public long getTaskFoldWork(int taskCount) {
        long minWork =
                Math.min(MIN_FOLD_WORK_PER_THREAD / 2, (long) MIN_FOLD_WORK_PER_THREAD * parallelism / taskCount);
        return Math.clamp(Math.min(budgetBytes / 2_048, 1 << 20) / taskCount, minWork, 1 << 16);
    }

    public long getChainBytes() {
        return Math.min(budgetBytes / 16, 256 << 20);
    }

    public long getTimelineCacheBytes() {
        return Math.min(budgetBytes / 12, 256 << 20);
    }
}
