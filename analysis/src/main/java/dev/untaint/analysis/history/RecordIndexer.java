package dev.untaint.analysis.history;

import dev.untaint.model.id.Ids;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.record.Cause;
import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.OpCursor;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Terms;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.topology.Topology;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Supplier;

/** Lists the index terms of records, without allocation. Not thread-safe. */
public final class RecordIndexer {
    private static final int INITIAL_CAPACITY = 16;

    private final Supplier<Topology> topology;
    private volatile long[] serviceHashes = new long[NodeIds.MAX_SHARDS];
    private byte[] indexOrdinals = new byte[INITIAL_CAPACITY];
    private long[] terms = new long[INITIAL_CAPACITY];
    private int termCount;
    private boolean write;
    private long maxId;

    public RecordIndexer(Supplier<Topology> topology) {
        this.topology = topology;
    }

    /** Returns what {@link #isWrite()} would after {@link #listTerms}. This moves the record's cursor. */
    public static boolean isWrite(RecordView record) {
        boolean isWrite = isWriteWithoutOps(record);
        for (OpCursor op = record.rewindOps(); !isWrite && op.next(); ) {
            isWrite = !op.getKind().isRead();
        }
        return isWrite;
    }

    private static boolean isWriteWithoutOps(RecordView record) {
        return !record.isQueryBatch() && (!record.isStep() || record.hasCallState());
    }

    /** Replaces the list with the terms of {@code record}. A term may be listed more than once. */
    public void listTerms(int shardId, RecordView record) {
        termCount = 0;
        write = isWriteWithoutOps(record);
        maxId = record.getRequestId();
        if (record.isStep()) {
            addTerm(Index.REQUEST, Terms.ofRequest(record.getRequestId()));
            addTerm(Index.PRINCIPAL, Terms.ofPrincipal(record.getPrincipal()));
            TraceId traceId = record.getTraceId();
            if (!traceId.equals(TraceId.NONE)) {
                addTerm(Index.TRACE, Terms.ofTrace(traceId));
            }
            Cause cause = record.findCause();
            if (cause != null) {
                addTerm(Index.REPAIR, Terms.ofConsequences(cause.requestId()));
                addTerm(Index.REPAIR, Terms.ofAllConsequences());
            }
        } else if (record.isRepairRecord()) {
            addTerm(Index.REPAIR, Terms.ofRepair(record.getEpoch()));
            EffectPairing replaced = record.findReplacedEffect();
            if (replaced != null) {
                addTerm(
                        Index.REPAIR,
                        Terms.ofConsequences(
                                Objects.requireNonNull(replaced.effect()).requestId()));
            }
        } else if (record.isReplayRecord()) {
            addTerm(Index.REPAIR, Terms.ofKeyRevisions(Terms.ofKey(getServiceHash(shardId), record.getKey())));
            StreamRecord decoded = record.decode();
            if (decoded instanceof StreamRecord.Revised revised) {
                addTerm(Index.REPAIR, Terms.ofRunRevisions(revised.runId(), revised.shardId()));
            }
            if (!(decoded instanceof StreamRecord.Revised revised) || revised.hasNewChild()) {
                addTerm(Index.REPAIR, Terms.ofNewChildren());
            }
        }
        if (record.isStep() || record.isCompensated()) {
            long keyTerm = Terms.ofKey(getServiceHash(shardId), record.getKey());
            addTerm(Index.KEY, keyTerm);
            for (OpCursor op = record.rewindOps(); op.next(); ) {
                addOpTerms(keyTerm, op);
            }
        }
    }

    /** See {@link HistoryWriter#registerStream}. */
    public void registerStream(int streamId, String service) {
        long[] hashes = LongArrays.grow(serviceHashes, streamId + 1);
        hashes[streamId] = Terms.hashService(service);
        serviceHashes = hashes;
    }

    /** Any thread may call this. It returns 0 for an abandoned copy of a stream, which no reader sees. */
    public long getServiceHash(int streamId) {
        long[] hashes = serviceHashes;
        if (streamId < NodeIds.MAX_SHARDS && hashes[streamId] == 0) {
            hashes[streamId] =
                    Terms.hashService(topology.get().getShard(streamId).service());
        }
        return streamId < hashes.length ? hashes[streamId] : 0;
    }

    public int getTermCount() {
        return termCount;
    }

    /** Returns the ordinal of the {@link Index} of a listed term. */
    public int getIndexOrdinal(int termIndex) {
        return indexOrdinals[termIndex];
    }

    public long getTerm(int termIndex) {
        return terms[termIndex];
    }

    /** Returns false for query batches, and for steps that only read and are not a child request's first. */
    public boolean isWrite() {
        return write;
    }

    /** Returns the creation time of the newest request id or effect id of a step, else 0. */
    public long getMaxIdTimeMillis() {
        return maxId == Ids.NONE ? 0 : Ids.getTimeMillis(maxId);
    }

    private void addOpTerms(long keyTerm, OpCursor op) {
        OpCursor.Kind kind = op.getKind();
        write |= !kind.isRead();
        if (kind.hasField()) {
            if (!op.repeatsField()) {
                addTerm(Index.FIELD, Terms.ofField(keyTerm, op.getField()));
            }
        } else if (kind == OpCursor.Kind.GET_ALL) {
            addTerm(Index.KEY_SCAN, keyTerm);
        } else {
            maxId = Math.max(maxId, op.getCreatedId());
            if (kind == OpCursor.Kind.SEND) {
                addTerm(Index.REQUEST, Terms.ofRequest(op.getCreatedId()));
            }
        }
    }

    private void addTerm(Index index, long term) {
        if (termCount == terms.length) {
            terms = Arrays.copyOf(terms, termCount * 2);
            indexOrdinals = Arrays.copyOf(indexOrdinals, termCount * 2);
        }
        indexOrdinals[termCount] = (byte) index.ordinal();
        terms[termCount++] = term;
    }
}
