package dev.untaint.server.admin.repair;

import dev.untaint.core.repair.Confirmation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The body of an apply: the members of an {@link ApplyBound}, the confirmations, and the release of held work. */
record ApplyRequest(
        @Nullable Long reviewedRequests,
        @Nullable Double marginPercent,
        @Nullable Long maxTaintedRequests,
        boolean unbounded,
        boolean keepPinnedWrites,
        boolean allowCompensations,
        boolean allowMovedRequests,
        boolean allowHistoryGaps,
        boolean allowLegacyOperations,
        boolean releaseHeld) {
    static final ApplyRequest EMPTY =
            new ApplyRequest(null, null, null, false, false, false, false, false, false, false);

    ApplyBound toBound() {
        return new ApplyBound(reviewedRequests, marginPercent, maxTaintedRequests, unbounded);
    }

    List<Confirmation> listConfirmations() {
        return Arrays.stream(Confirmation.values()).filter(this::isConfirmed).toList();
    }

    private boolean isConfirmed(Confirmation confirmation) {
        return switch (confirmation) {
            case KEEP_PINNED_WRITES -> keepPinnedWrites;
            case ALLOW_COMPENSATIONS -> allowCompensations;
            case ALLOW_MOVED_REQUESTS -> allowMovedRequests;
            case ALLOW_HISTORY_GAPS -> allowHistoryGaps;
            case ALLOW_LEGACY_OPERATIONS -> allowLegacyOperations;
        };
    }

    /** Returns the details of the audit entry, for the computed bound {@code maxTainted}. */
    String describe(long maxTainted) {
        List<String> terms = new ArrayList<>();
        terms.add(maxTainted == Long.MAX_VALUE ? "unbounded" : "at most " + maxTainted + " tainted requests");
        listConfirmations().forEach(confirmation -> terms.add(confirmation.getApiName()));
        if (releaseHeld) {
            terms.add("release_held");
        }
        return String.join(", ", terms);
    }
}
