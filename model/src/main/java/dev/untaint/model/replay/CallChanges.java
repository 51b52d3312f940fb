package dev.untaint.model.replay;

import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.repair.Pin;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a repair changes about a call, for its shard and for reports. "Before" refers to the corrected history of the
 * earlier repairs.
 *
 * @param removal present if this repair removes the request
 * @param restored an earlier repair had removed the request, and this one keeps it
 * @param difference present if the call is rerun, or has stopped its request
 * @param resultChanged the writes, sends or emits differ from those before, or from the original's if it is restored
 * @param outputBefore only for a root call with a recorded output; the original's if the request was removed
 * @param outputAfter only for a root call that is not removed
 * @param pinnedFields the pinned fields that keep a write of the original, which the call no longer makes
 * @param pinnedWriteCount the number of those writes
 * @param newChild present for the root of a child request without an original
 * @param move present for the root of a moved request
 * @param lastSend for the root of a child request that is no longer sent: the binding that an earlier repair gave it
 * @param unreproduced present for the root of a request that has stopped because no code reproduces one of its calls
 */
public record CallChanges(
        @Nullable Removal removal,
        boolean restored,
        @Nullable Difference difference,
        boolean resultChanged,
        @Nullable RecordedOutput outputBefore,
        @Nullable RecordedOutput outputAfter,
        FeedItem.@Nullable CallEmits emits,
        List<FeedItem.Delivery> deliveries,
        List<String> pinnedFields,
        int pinnedWriteCount,
        @Nullable NewChild newChild,
        @Nullable Move move,
        @Nullable HandlerVersion unreproduced,
        @Nullable ChildBinding lastSend) {
    public static final CallChanges NONE = createBase(null);

    /** Returns the part of a revision's changes that later repairs need. */
    public static CallChanges createBase(@Nullable NewChild newChild) {
        return new CallChanges(
                null, false, null, false, null, null, null, List.of(), List.of(), 0, newChild, null, null, null);
    }

    /**
     * A child request without an original. It runs in the corrected history if its root has the kind {@code RERUN}.
     *
     * @param held it waits for a release
     * @param added this repair starts or holds it; else an earlier one has, or this one removes it
     */
    public record NewChild(long dueMillis, boolean held, boolean added) {}

    /**
     * The request's calls and sends to {@code service} and {@code handler} lose a key and gain another.
     *
     * @param pinCandidates the fields that the request sets, and now gets with another value
     */
    public record Move(String service, String handler, String lostKey, String gainedKey, List<Pin> pinCandidates) {}
}
