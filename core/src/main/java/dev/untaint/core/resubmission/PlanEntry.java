package dev.untaint.core.resubmission;

import dev.untaint.core.codec.Tag;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.ResubmissionResult.SkipReason;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An element of the list in which a log group describes the undone requests for the {@link ResubmissionPlan}. */
public sealed interface PlanEntry {
    /**
     * An undone request, from its first step if {@code started}, else from the step that sent it.
     *
     * @param skipReason why it must not run again, whatever it did. If its sender is undone, this applies to its root.
     * @param retryIds the ids by which repairs mark it. If there are any, and each is that of a resubmitted request
     *     that failed, it is marked only so that it can be retried.
     * @param awaitsRetry a repair marked it after another had undone it, and has not ordered the retry
     */
    @Tag(0)
    record Member(
            long id,
            long parentId,
            int shardId,
            boolean started,
            @Nullable SkipReason skipReason,
            List<Long> retryIds,
            boolean awaitsRetry)
            implements PlanEntry {}

    /** The request that replaced {@code originalId} has ended, or one of its descendants has failed. */
    @Tag(1)
    record Replacement(long originalId, long requestId, boolean failed) implements PlanEntry {}

    /** The accesses to one field, or the steps on one key if {@code wholeKey}, in position order. */
    @Tag(2)
    record SequenceStart(boolean wholeKey) implements PlanEntry {}

    /** {@code requestId} is {@link Ids#NONE} for a set or delete that survives. */
    @Tag(3)
    record Access(long requestId, AccessKind kind) implements PlanEntry {}

    /** The group's list exceeds its limit, and has only its replacements. */
    @Tag(4)
    record Overflow() implements PlanEntry {}

    /**
     * An access to a field that has writes of earlier repairs' members, in position order. {@code requestId} is
     * {@link Ids#NONE} at the start of a field, and for a set or delete that survives.
     */
    @Tag(5)
    record EarlierAccess(long requestId, AccessKind kind) implements PlanEntry {}

    /** An undone descendant of the replacement of {@code originalId}, whose sender survives. */
    @Tag(6)
    record DetachedDescendant(long originalId, long requestId) implements PlanEntry {}

    /**
     * An at_least that the undone adds cannot change, or an add that increases its field, in position order. The new
     * run may have another threshold. {@code requestId} is {@link Ids#NONE} at the start of a field.
     */
    @Tag(7)
    record CheckAccess(long requestId, AccessKind kind) implements PlanEntry {}

    enum AccessKind {
        READ,
        COMMUTATIVE_UPDATE,
        UPDATE,
        PUT;

        boolean commutesWith(AccessKind other) {
            return this == other && (this == READ || this == COMMUTATIVE_UPDATE);
        }
    }
}
