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

    @Tag(3)
    record Tracked(List<Ended> ended, List<Sent> sent) implements Answer {}

    record Ended(long requestId, Outcome outcome) {}

    record Sent(long senderId, long childId, long delayMillis) {}
}
