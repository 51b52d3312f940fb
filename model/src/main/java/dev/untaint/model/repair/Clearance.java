package dev.untaint.model.repair;

import dev.untaint.model.id.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * One decision about the due effects and child requests of all shards during a containment. It clears a request that is
 * outside the joint closure of the contained principals and of the unfinished commands. Only an unfinished command can
 * read further values, so no later step adds a cleared request to a containment's closure.
 *
 * @param id also the id of the run that traces the joint closure
 */
public record Clearance(Stamp id, Phase phase) {
    /** The {@code repairId} of the run that traces the joint closure. */
    public static final long RUN_REPAIR_ID = -2;

    /** The most unfinished requests that a status names. */
    public static final int MAX_REPORTED_IDS = 10;

    /** Each phase starts when all groups have completed the previous one. */
    public enum Phase {
        /** A group selects the checks that it will answer, and saves the end offset of its history. */
        START,
        /** A group lists the running commands of its shards, and the resumable ones in its log. */
        LIST,
        /**
         * A group lists again, since a call may have been in transit. It adds the commands with a step since
         * {@link #START}, which may have begun after their shards were listed.
         */
        CONFIRM,
        /** All runs have completed a round since {@link #CONFIRM}, so a group answers its checks. */
        RESPONSE
    }

    /**
     * A group's part in the clearances.
     *
     * @param completed the last phase that the group has completed of the current clearance
     * @param hasUnfinishedRequests valid from {@link Phase#CONFIRM} on
     */
    public record Progress(
            boolean hasPendingChecks, @Nullable Clearance completed, boolean hasUnfinishedRequests) {}
}
