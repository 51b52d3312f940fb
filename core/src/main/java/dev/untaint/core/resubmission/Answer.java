package dev.untaint.core.resubmission;

import dev.untaint.core.cluster.Stamp;
import dev.untaint.core.codec.Tag;
import dev.untaint.core.record.Outcome;
import dev.untaint.core.record.ResubmissionResult;
import java.util.List;

/** A log group's answer to a {@link Question}. The group may lack the records before {@code expiredBeforeMillis}. */
public sealed interface Answer {
    @Tag(0)
    record Entries(Stamp listId, List<PlanEntry> entries, boolean last, long expiredBeforeMillis) implements Answer {}

    @Tag(1)
    record Footprints(List<Footprint> footprints, long expiredBeforeMillis) implements Answer {}

    /** The durable results that satisfy decisions. */
    @Tag(2)
    record Results(List<ResubmissionResult> results) implements Answer {}

    /** {@code conflictedIds} had a call fail on a write conflict, which their code may have ignored. */
    @Tag(3)
    record Tracked(List<Ended> ended, List<Sent> sent, List<Long> conflictedIds) implements Answer {}

    record Ended(long requestId, Outcome outcome) {}

    /** With {@code replacesStarted}, an earlier run has started the child at the same site. */
    record Sent(long senderId, long childId, long delayMillis, boolean replacesStarted) {}
}
