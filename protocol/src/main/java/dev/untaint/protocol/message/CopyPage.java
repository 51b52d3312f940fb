package dev.untaint.protocol.message;

import dev.untaint.model.codec.Since;
import dev.untaint.model.codec.Tag;
import dev.untaint.model.lineage.Lineage;
import dev.untaint.model.record.StoredStream;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.FoldBases;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A part of what a log group needs to join the cluster or to take over a stream. */
public sealed interface CopyPage {
    /** The next batches of the oldest closure that the target lacks. Its offsets mean nothing there. */
    @Tag(0)
    record ClosurePart(Closure closure, boolean last) implements CopyPage {}

    /**
     * Records of the stream, each in the record codec.
     *
     * @param caughtUp the source had no further record
     * @param handover present on the last page
     */
    @Tag(1)
    record Records(
            long[] positions,
            List<byte[]> records,
            CopyCursor cursor,
            boolean caughtUp,
            @Nullable Handover handover) implements CopyPage {}

    /** The records so far are void, because the source's base state has changed or needs larger pages. */
    @Tag(2)
    record Restart(CopyCursor cursor) implements CopyPage {}

    /**
     * The state of the source when it sealed the copy.
     *
     * @param streamState the encoded state of the source's stream; empty if a group joins
     * @param stored how the source stores that stream
     * @param lossMillis the time of the last accepted loss that may have affected that stream, or 0
     * @param schemaVersion that of {@code streamState}; 0 up to schema version 8
     */
    record Handover(
            List<StreamMessage.Commit> commits,
            byte[] streamState,
            @Nullable StoredStream stored,
            @Since(4) @Nullable Lineage lineage,
            @Since(4) List<FoldBases.OfShard> bases,
            @Since(5) long lossMillis,
            @Since(9) int schemaVersion) {}
}
