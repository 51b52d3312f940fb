package dev.untaint.core.replay.state;

/**
 * What is needed of a call's last revision, in order to withdraw it.
 *
 * @param effectCount the emits of its feed item
 */
public record PublishedRevision(
        long hash,
        boolean hasEmits,
        long[] deliveryIds,
        boolean rerunRoot,
        boolean changedResponse,
        int effectCount,
        int markedPinnedWrites) {
    public static final PublishedRevision NONE = new PublishedRevision(0, false, new long[0], false, false, 0, 0);
}
