package dev.untaint.core.resubmission;

import dev.untaint.core.cluster.Stamp;
import dev.untaint.core.codec.Tag;
import java.util.List;

/** What the scheduler of a resubmission asks a log group. Each has one type of {@link Answer}, and may be repeated. */
public sealed interface Question {
    /** Asks for the entries from {@code fromIndex} of list {@code listId}, or from 0 if the group has another list. */
    @Tag(0)
    record ListEntries(Stamp planId, Stamp listId, int fromIndex) implements Question {}

    /** The requests are either all {@code roots} of the plan's trees, or all descendants. */
    @Tag(1)
    record DescribeRequests(long[] requestIds, boolean roots) implements Question {}

    /** The decisions are valid under the policy of {@code policyVersion} only. */
    @Tag(2)
    record ExecuteDecisions(long policyVersion, List<Decision> decisions) implements Question {}

    /** Asks which of the new requests {@code runningIds} have ended, and what those of {@code endedIds} have sent. */
    @Tag(3)
    record TrackRequests(long[] runningIds, long[] endedIds) implements Question {}
}
