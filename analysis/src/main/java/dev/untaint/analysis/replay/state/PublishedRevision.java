package dev.untaint.analysis.replay.state;

import dev.untaint.model.repair.Finding;
import java.util.List;

/**
 * What is needed of a call's last revision, in order to withdraw it.
 *
 * @param effectCount the emits of its feed item
 * @param addsChild it is the root of a new child that the repair starts or holds
 */
public record PublishedRevision(
        long hash,
        boolean hasEmits,
        long[] deliveryIds,
        boolean rerunRoot,
        boolean changedResponse,
        int effectCount,
        int markedPinnedWrites,
        boolean isNewChild,
        boolean addsChild,
        List<Finding> findings) {
    public static final PublishedRevision NONE =
            new PublishedRevision(0, false, new long[0], false, false, 0, 0, false, false, List.of());
}
