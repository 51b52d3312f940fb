package dev.untaint.analysis.trace.field;

import dev.untaint.analysis.history.History;
import dev.untaint.model.record.OpCursor;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.Terms;
import dev.untaint.model.topology.Topology;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.stream.IntStream;

/**
 * A prototype that bounds the gain of an index of observed fields, and of a built-in maximum. The closure is right, but
 * the compensations are placeholders. The index is in memory, and its reads are not counted.
 */
public final class ObservationIndex {
    /** Fields that nothing has read get no timeline. */
    static final boolean SKIPS_UNOBSERVED = Boolean.getBoolean("skipsUnobserved");

    /** A symbolic fold ends after the last read, as it could with stored summaries of a maximum. */
    static final boolean SUMMARIZES_OPERATIONS = Boolean.getBoolean("summarizesOperations");

    /** Any other fold does so too, as it could with the stored summaries of counters. */
    static final boolean SUMMARIZES_ADDS = Boolean.getBoolean("summarizesAdds");

    /** By field term: the offset of the last read, or 0 for a field that has only operations. */
    static Long2LongOpenHashMap lastReads = new Long2LongOpenHashMap();

    private ObservationIndex() {}

    public static void build(History history, Topology topology) {
        if (!lastReads.isEmpty() || !(SKIPS_UNOBSERVED || SUMMARIZES_OPERATIONS)) {
            return;
        }
        long[] serviceHashes = topology.getShards().stream()
                .mapToLong(shard -> Terms.hashService(shard.service()))
                .toArray();
        long endOffset = history.getEndOffset();
        for (var part : IntStream.range(0, 8)
                .parallel()
                .mapToObj(index -> scan(history, serviceHashes, endOffset * index / 8, endOffset * (index + 1) / 8))
                .toList()) {
            part.forEach((term, offset) -> lastReads.mergeLong((long) term, (long) offset, Math::max));
        }
        System.out.println("observed_fields=" + lastReads.size());
    }

    private static Long2LongOpenHashMap scan(History history, long[] serviceHashes, long fromOffset, long toOffset) {
        var result = new Long2LongOpenHashMap();
        var reader = history.createReader();
        var offsets = new LongArrayList();
        for (long next = fromOffset; ; next = offsets.topLong() + 1) {
            offsets.clear();
            reader.findRecords(next, toOffset, 256, offsets);
            if (offsets.isEmpty()) {
                return result;
            }
            for (long offset : offsets) {
                RecordView step = reader.read(offset);
                for (OpCursor op = step.isStep() ? step.rewindOps() : null; op != null && op.next(); ) {
                    boolean isRead = op.getKind() == OpCursor.Kind.AT_LEAST
                            || (op.getKind() == OpCursor.Kind.GET && op.getNumber() != 0);
                    if (isRead || op.getKind() == OpCursor.Kind.APPLY) {
                        long keyTerm = Terms.ofKey(serviceHashes[reader.getShardId()], step.getKey());
                        result.mergeLong(Terms.ofField(keyTerm, op.getField()), isRead ? offset : 0, Math::max);
                    }
                }
            }
        }
    }
}
