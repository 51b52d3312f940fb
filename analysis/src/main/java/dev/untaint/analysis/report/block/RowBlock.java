package dev.untaint.analysis.report.block;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import dev.untaint.model.codec.Tag;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * Rows of one log group's part of a list. The node that combines the parts counts and deduplicates them by the other
 * components, so it never parses them.
 *
 * @param compressedLines one zstd frame of JSON Lines
 * @param requestIds for each row its request, if the kind has ids
 * @param details for each member its cause, and for each stopped request its time in milliseconds
 */
@Tag(0)
public record RowBlock(Category category, int rowCount, byte[] compressedLines, long[] requestIds, long[] details)
        implements ReportBlock {
    private static final int ZSTD_LEVEL = 1;

    /** What the rows are. The ordinals are part of the protocol between log nodes. */
    public enum Kind {
        /** A row of a list that has only one kind. */
        PLAIN,
        /** The labels are the service, and whether the field is absent before the repair. */
        CHANGE,
        /** The labels are the service, the type and the status. */
        EFFECT,
        VIOLATION,
        /** Stands for the violations of a shard that did not answer, or of requests that have yet to run. */
        UNEVALUATED_RULES,
        /** Has ids and details. The labels are the service and the handler of the root call. */
        MEMBER,
        /** A member whose origin the group lacks. Has ids and details, but no lines. */
        UNDESCRIBED_MEMBER,
        /** Attempts of queries that read a corrupted value. Has ids, which may repeat. The label is their epoch. */
        EXPOSED,
        /** Attempts of queries that reached no client. Has ids, but no lines. The label is their epoch. */
        DISCARDED,
        /** Requests that a replay runs again or restores. */
        REPLAYED,
        /** The same with ids, but no lines. The labels are the service and the handler of the root call. */
        KEPT,
        /** Requests with a call whose result changes. Has ids, which may repeat, but no lines. */
        CORRECTED,
        /** Replayed requests with another response. The labels are the service and the handler of the root call. */
        RESPONSE,
        /** Replayed requests that had succeeded, and now fail. Has ids, but no lines. */
        FAILED,
        /** Has ids and details. The labels are those of a period of {@code StopPeriods}. */
        STOPPED,
        /** All stopped requests. Has ids, but no lines. The label is the reason of those that no group describes. */
        UNDESCRIBED_STOPPED,
        /** The labels are the service, the field, and whether the writer is marked. */
        PINNED_WRITE,
        MOVED,
        /** Moved requests that set a field, and now get another value. Has ids, but no lines. The labels name it. */
        PIN_CANDIDATE,
        /** The labels are the service, the handler and the status. */
        NEW_CHILD,
        /** In place of an id, each row has the hash of its call's key. */
        LOST_REPLY,
        /** Has such hashes, which may repeat, but no lines. */
        CORRUPTED_KEY,
        /** Surviving child requests with a first step. Has ids. */
        STARTED_CHILD,
        /** Child requests whose send is recorded. Has ids, but no lines. */
        SENT_CHILD,
        /** Child requests whose end is recorded. Has ids, but no lines. */
        ENDED_CHILD,
        /** Says that the group may no longer have the revisions of stopped requests. Has no lines. */
        EXPIRED_REVISIONS
    }

    /** What all rows of a block have in common. */
    public record Category(Kind kind, List<String> labels) {
        public static Category of(Kind kind, String... labels) {
            return new Category(kind, List.of(labels));
        }
    }

    public static byte[] compress(byte[] lines) {
        try (ZstdCompressCtx compressor = new ZstdCompressCtx()) {
            return compressor.setLevel(ZSTD_LEVEL).setChecksum(true).compress(lines);
        }
    }

    public Kind getKind() {
        return category.kind;
    }

    public String getLabel(int index) {
        return category.labels.get(index);
    }

    public void forEachLine(Consumer<byte[]> sink) {
        forEachLine(_ -> true, sink);
    }

    /** Passes the JSON of each row whose index {@code filter} accepts to {@code sink}, without its line feed. */
    public void forEachLine(IntPredicate filter, Consumer<byte[]> sink) {
        forEachLine(compressedLines, filter, sink);
    }

    /** The same for a result of {@link #compress}. */
    public static void forEachLine(byte[] frame, IntPredicate filter, Consumer<byte[]> sink) {
        byte[] lines = Zstd.decompress(frame, Math.toIntExact(Zstd.getFrameContentSize(frame)));
        int start = 0;
        for (int index = 0; start < lines.length; index++) {
            int end = start;
            while (lines[end] != '\n') {
                end++;
            }
            if (filter.test(index)) {
                sink.accept(Arrays.copyOfRange(lines, start, end));
            }
            start = end + 1;
        }
    }
}
