package dev.untaint.core.shard;

import dev.untaint.core.record.QueryRead;
import dev.untaint.core.record.QueryReads;
import dev.untaint.core.record.StreamRecord;

/**
 * Collects the reads of queries, compresses them in the background, and appends them. Nothing waits for these records.
 * A crash loses the buffer, and under a backlog whole batches are dropped and counted.
 */
final class QueryBuffer {
    private static final int BATCH_OPS = 8_192;
    private static final long FLUSH_MILLIS = 500;
    private static final int MAX_COMPRESSIONS = 4;
    private static final long MAX_LOG_BACKLOG_BYTES = 16 << 20;

    private final Session session;
    private final ShardContext context;
    private QueryReads.Builder reads = new QueryReads.Builder();
    private int opCount;
    private int compressionCount;
    private long lostCount;
    private long flushMillis;

    QueryBuffer(Session session, ShardContext context) {
        this.session = session;
        this.context = context;
    }

    boolean isEmpty() {
        return reads.getReadCount() == 0 && compressionCount == 0;
    }

    boolean isCompressing() {
        return compressionCount > 0;
    }

    void add(QueryRead read) {
        if (reads.getReadCount() == 0) {
            flushMillis = context.getMonotonicMillis() + FLUSH_MILLIS;
        }
        reads.add(read);
        opCount += Math.max(1, read.ops().size());
        if (opCount >= BATCH_OPS) {
            flush();
        }
    }

    void onTick(long nowMillis) {
        if (nowMillis >= flushMillis) {
            flush();
        }
    }

    void flush() {
        if (reads.getReadCount() == 0) {
            return;
        }
        QueryReads.Builder batch = reads;
        reads = new QueryReads.Builder();
        opCount = 0;
        if (compressionCount >= MAX_COMPRESSIONS || session.stream.getBacklogBytes() > MAX_LOG_BACKLOG_BYTES) {
            lostCount += batch.getReadCount();
            context.count(Counter.QUERY_READS_LOST, batch.getReadCount());
            return;
        }
        compressionCount++;
        session.submit(batch::compress, this::appendBatch, error -> {
            throw error;
        });
    }

    private void appendBatch(byte[] compressedReads) {
        compressionCount--;
        session.stream.append(new StreamRecord.QueryBatch(compressedReads, lostCount));
        lostCount = 0;
    }
}
