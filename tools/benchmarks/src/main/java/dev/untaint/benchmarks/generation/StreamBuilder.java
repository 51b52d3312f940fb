package dev.untaint.benchmarks.generation;

import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.QueryRead;
import dev.untaint.model.record.QueryReads;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.store.JournalLayout;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Builds one shard's stream. It adds the records that a shard writes besides steps, at the same intervals: batches of
 * queries' reads, reservations of timestamps, and the progress of child requests and effects. Owned by one thread at a
 * time.
 */
final class StreamBuilder {
    private static final int QUERY_BATCH_OPS = 8_192;
    private static final long QUERY_BATCH_MILLIS = 500;
    private static final long MARKER_EXPIRY_MILLIS = 1_000;
    private static final long TIMESTAMP_RESERVATION_MILLIS = 1_000;

    private final int shardId;
    private final Map<Integer, LongArrayList> markersBySender = new TreeMap<>();
    private List<StreamRecord> records = new ArrayList<>();
    private final List<byte[]> finishedCallKeys = new ArrayList<>();
    private long lastTimestamp;
    private long timestampLimitMillis;
    private long lastPosition;
    private long stepCount;
    private QueryReads.Builder reads = new QueryReads.Builder();
    private int readOpCount;
    private long queryFlushMillis;
    private long markerExpiryMillis;

    StreamBuilder(int shardId) {
        this.shardId = shardId;
    }

    GeneratedStream describe() {
        return new GeneratedStream(shardId, lastPosition, stepCount);
    }

    void addDraft(Draft draft) {
        switch (draft) {
            case Draft.Complete complete -> addRecord(complete.record());
            case Draft.Step step -> {
                reserveTimestamp(step.getTimestamp());
                addStep(step.createRecord(lastPosition + 1));
            }
        }
    }

    void addQueryRead(long requestId, String principal, String key, List<Op> ops) {
        if (reads.getReadCount() == 0) {
            queryFlushMillis = Ids.getTimeMillis(requestId) + QUERY_BATCH_MILLIS;
        }
        reads.add(new QueryRead(requestId, principal, 0, key, lastPosition, ops));
        readOpCount += ops.size();
        if (readOpCount >= QUERY_BATCH_OPS) {
            flushQueryReads();
        }
    }

    /**
     * Passes the records so far to {@code sink}, with those that are due at {@code timeMillis}.
     *
     * @param last whether the stream ends, so that nothing may stay pending
     */
    void flush(long timeMillis, boolean last, StreamSink sink, List<Runnable> appends) {
        if (reads.getReadCount() > 0 && (last || timeMillis >= queryFlushMillis)) {
            flushQueryReads();
        }
        if (last || timeMillis >= markerExpiryMillis) {
            markerExpiryMillis = timeMillis + MARKER_EXPIRY_MILLIS;
            if (!finishedCallKeys.isEmpty()) {
                addRecord(new StreamRecord.EntriesDeleted(List.copyOf(finishedCallKeys), lastTimestamp));
                finishedCallKeys.clear();
            }
            markersBySender.forEach(
                    (sender, childIds) -> expireMarkers(sender, childIds, last ? timeMillis + 1 : timeMillis));
        }
        if (!records.isEmpty()) {
            appends.add(sink.prepareAppend(shardId, lastPosition - records.size() + 1, records, timeMillis));
            records = new ArrayList<>();
        }
    }

    private void reserveTimestamp(long timestamp) {
        lastTimestamp = timestamp;
        if (Timestamps.getTimeMillis(timestamp) >= timestampLimitMillis) {
            timestampLimitMillis = Timestamps.getTimeMillis(timestamp) + TIMESTAMP_RESERVATION_MILLIS;
            addRecord(new StreamRecord.TimestampsReserved(timestampLimitMillis));
        }
    }

    private void addStep(StreamRecord.Step step) {
        addRecord(step);
        stepCount += step.ops().isEmpty() ? 0 : 1;
        for (Op op : step.ops()) {
            if (op instanceof Op.Emit emit) {
                addRecord(new StreamRecord.EffectAttempted(emit.effectId()));
                addRecord(new StreamRecord.EffectExecuted(emit.effectId()));
            }
        }
        if (step.details().resumePoint() != null && step.details().callOutcome() != null && step.outcome() == null) {
            finishedCallKeys.add(JournalLayout.createCallKey(step.request().id(), step.callPath()));
        }
        if (step.outcome() != null && step.request().parentId() != Ids.NONE) {
            long childId = step.request().id();
            markersBySender
                    .computeIfAbsent(Ids.getShardId(childId), _ -> new LongArrayList())
                    .add(childId);
            if (step.childDueMillis() == 0) {
                addRecord(new StreamRecord.ChildFinished(childId, Ids.getTimeMillis(childId), step.outcome()));
            }
        }
    }

    private void expireMarkers(int senderShardId, LongArrayList childIds, long watermarkMillis) {
        long[] expiredIds = childIds.longStream()
                .takeWhile(id -> Ids.getTimeMillis(id) < watermarkMillis)
                .toArray();
        if (expiredIds.length > 0) {
            childIds.removeElements(0, expiredIds.length);
            addRecord(new StreamRecord.MarkersExpired(senderShardId, watermarkMillis, expiredIds));
        }
    }

    private void flushQueryReads() {
        addRecord(new StreamRecord.QueryBatch(reads.compress(), 0));
        reads = new QueryReads.Builder();
        readOpCount = 0;
    }

    private void addRecord(StreamRecord record) {
        records.add(record);
        lastPosition++;
    }
}
