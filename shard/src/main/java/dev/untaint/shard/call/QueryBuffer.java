package dev.untaint.shard.call;

import dev.untaint.model.record.QueryRead;
import dev.untaint.model.record.QueryReads;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.shard.stream.Counter;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects the reads of queries, compresses them in the background, and appends them in order. No query waits for these
 * records. A crash loses the buffer, and batches that the log does not keep up with are dropped and counted. Busy
 * background threads lose nothing: the owner thread then compresses.
 */
public final class QueryBuffer {
    private static final int BATCH_OPS = 8_192;
    private static final long FLUSH_MILLIS = 500;
    private static final int MAX_COMPRESSIONS = 4;
    private static final long MAX_UNACKNOWLEDGED_BYTES = 16 << 20;

    /** Reads that no longer change, so two threads may compress them at once. */
    private static final class Batch {
        final QueryReads.Builder reads;
        byte @Nullable [] compressedReads;

        Batch(QueryReads.Builder reads) {
            this.reads = reads;
        }
    }

    private final CallComponents parts;
    private final SessionScope session;
    private final ShardContext context;
    private final ArrayDeque<Batch> batches = new ArrayDeque<>();
    private QueryReads.Builder reads = new QueryReads.Builder();
    private int opCount;
    private int compressionCount;
    private long unacknowledgedBytes;
    private long lostCount;
    private long flushMillis;

    QueryBuffer(CallComponents parts) {
        this.parts = parts;
        session = parts.session;
        context = parts.context;
    }

    void add(QueryRead read) {
        if (reads.getReadCount() == 0) {
            flushMillis = context.getMonotonicMillis() + FLUSH_MILLIS;
        }
        reads.add(read);
        opCount += Math.max(1, read.ops().size());
        if (opCount >= BATCH_OPS) {
            startCompression();
        }
    }

    /**
     * Records that the reads of {@code call} and its callees reach no client, if it is the root of a query.
     *
     * @return the position that must be durable before a later attempt responds
     */
    long discardAttempt(Call call) {
        return call.query && call.isRoot() && call.stepCount > 0 && context.options.trackingEnabled()
                ? session.stream.append(new StreamRecord.QueryDiscarded(call.epoch + 1, call.request.id()))
                : call.writePosition;
    }

    /** Discards the attempts before {@code epoch} that have a step left, at which they will restart. */
    public void discardAttemptsBefore(int epoch) {
        for (Call call : parts.runner.getCalls()) {
            if (call.epoch < epoch && call.execution != null) {
                discardAttempt(call);
            }
        }
    }

    public void onTick(long nowMillis) {
        if (nowMillis >= flushMillis && reads.getReadCount() > 0) {
            startCompression();
        }
    }

    /** Appends all reads so far, or the count of those that were dropped, before it returns. */
    public void flush() {
        if (reads.getReadCount() > 0) {
            endBatch();
        }
        while (!batches.isEmpty()) {
            appendOldestBatch();
        }
        if (lostCount > 0) {
            appendReads(QueryReads.encode(List.of()));
        }
    }

    private Batch endBatch() {
        batches.add(new Batch(reads));
        reads = new QueryReads.Builder();
        opCount = 0;
        return batches.getLast();
    }

    private void startCompression() {
        if (Math.max(compressionCount, batches.size()) >= MAX_COMPRESSIONS) {
            flush();
            return;
        }
        Batch batch = endBatch();
        compressionCount++;
        session.submit(batch.reads::compress, compressedReads -> onCompressed(batch, compressedReads), error -> {
            throw error;
        });
    }

    private void onCompressed(Batch batch, byte[] compressedReads) {
        compressionCount--;
        batch.compressedReads = compressedReads;
        while (!batches.isEmpty() && batches.getFirst().compressedReads != null) {
            appendOldestBatch();
        }
    }

    private void appendOldestBatch() {
        Batch batch = batches.removeFirst();
        if (unacknowledgedBytes > MAX_UNACKNOWLEDGED_BYTES) {
            lostCount += batch.reads.getReadCount();
            context.count(Counter.QUERY_READS_LOST, batch.reads.getReadCount());
        } else {
            appendReads(batch.compressedReads != null ? batch.compressedReads : batch.reads.compress());
        }
    }

    private void appendReads(byte[] compressedReads) {
        int byteCount = compressedReads.length;
        long position = session.stream.append(new StreamRecord.QueryBatch(compressedReads, lostCount));
        lostCount = 0;
        unacknowledgedBytes += byteCount;
        session.stream.runWhenDurable(position, () -> unacknowledgedBytes -= byteCount);
    }
}
