package dev.untaint.core.replay.model;

import dev.untaint.core.record.RecordedOutput;
import dev.untaint.core.repair.FeedItem;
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
        List<String> pinnedFields) {
    public static final CallChanges NONE =
            new CallChanges(null, false, null, false, null, null, null, List.of(), List.of());
}
