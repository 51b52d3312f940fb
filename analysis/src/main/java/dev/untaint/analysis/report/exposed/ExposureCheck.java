package dev.untaint.analysis.report.exposed;

import dev.untaint.model.record.QueryBatchView;

/** Decides whether reads of queries differ in a repaired history. One thread uses it at a time. */
interface ExposureCheck extends AutoCloseable {
    boolean isExposed(int shardId, QueryBatchView batch, int index);

    @Override
    default void close() {}
}
