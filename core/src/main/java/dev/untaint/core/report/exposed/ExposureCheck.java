package dev.untaint.core.report.exposed;

import dev.untaint.core.record.QueryBatchView;

/** Decides whether reads of queries differ in a repaired history. One thread uses it at a time. */
interface ExposureCheck extends AutoCloseable {
    void startBatch(int batchShardId, QueryBatchView batch);

    /** {@code batch} is that of the last {@link #startBatch}. */
    boolean isExposed(QueryBatchView batch, int index);

    @Override
    default void close() {}
}
