package dev.untaint.server.admin.repair;

import dev.untaint.control.coordinator.Repair;
import dev.untaint.model.repair.Confirmation;
import dev.untaint.model.repair.TraceCounts;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.input.ApplyBound;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The body of an apply: how far the repair may outgrow its review, the confirmations, and the release of held work. */
record ApplyRequest(
        @Nullable Long reviewedRequests,
        @Nullable Double marginPercent,
        @Nullable Long maxTaintedRequests,
        @Nullable Long reviewedReruns,
        @Nullable Long maxRerunRequests,
        boolean unbounded,
        boolean keepPinnedWrites,
        boolean allowCompensations,
        boolean allowMovedRequests,
        boolean allowHistoryGaps,
        boolean allowLegacyOperations,
        boolean allowOtherCode,
        boolean allowMarkedChildren,
        boolean releaseHeld) {
    static final ApplyRequest EMPTY = Json.MAPPER.readValue("{}", ApplyRequest.class);

    /** If the body has only one of the two bounds, the other follows from the plan. */
    ApplyBound computeBound(Repair repair) {
        boolean isRelative = reviewedRequests != null || reviewedReruns != null || marginPercent != null;
        validateBound(isRelative);
        if (!isRelative && maxTaintedRequests == null && maxRerunRequests == null) {
            return new ApplyBound(Long.MAX_VALUE, Long.MAX_VALUE);
        }
        long rerunBound = Long.MAX_VALUE;
        if (maxRerunRequests != null) {
            rerunBound = maxRerunRequests;
        } else if (repair.kind().replays()) {
            rerunBound = addMargin(repair, reviewedReruns, TraceCounts::getRerunRequests);
        }
        return new ApplyBound(
                maxTaintedRequests != null
                        ? maxTaintedRequests
                        : addMargin(repair, reviewedRequests, TraceCounts::taintedRequests),
                rerunBound);
    }

    /** Without {@code reviewedCount}, the review is that of the first plan. */
    private long addMargin(Repair repair, @Nullable Long reviewedCount, ToLongFunction<TraceCounts> getCount) {
        Repair.Plan plan = repair.plan();
        if (reviewedCount == null && plan == null) {
            throw ApiException.createConflict(
                    "repair " + repair.id() + " has no plan yet, from which a missing bound could follow");
        }
        long reviewed = reviewedCount != null
                ? reviewedCount
                : getCount.applyAsLong(Objects.requireNonNull(plan).counts());
        return marginPercent == null
                ? ApplyBound.addDefaultMargin(repair, reviewed)
                : (long) (reviewed + reviewed * marginPercent / 100);
    }

    private void validateBound(boolean isRelative) {
        if (Stream.of(reviewedRequests, reviewedReruns, marginPercent, maxTaintedRequests, maxRerunRequests)
                .anyMatch(number -> number != null && number.doubleValue() < 0)) {
            throw ApiException.createInvalid("reviewed_requests, reviewed_reruns, margin_percent, max_tainted_requests"
                    + " and max_rerun_requests must not be negative");
        }
        boolean isAbsolute = maxTaintedRequests != null || maxRerunRequests != null;
        if (Stream.of(isRelative, isAbsolute, unbounded).filter(given -> given).count() > 1) {
            throw ApiException.createInvalid("give one bound: reviewed_requests, reviewed_reruns and margin_percent,"
                    + " or max_tainted_requests and max_rerun_requests, or unbounded");
        }
    }

    List<Confirmation> listConfirmations() {
        return Arrays.stream(Confirmation.values()).filter(this::isConfirmed).toList();
    }

    private boolean isConfirmed(Confirmation confirmation) {
        return switch (confirmation) {
            case KEEP_PINNED_WRITES -> keepPinnedWrites;
            case ALLOW_COMPENSATIONS -> allowCompensations;
            case ALLOW_MARKED_CHILDREN -> allowMarkedChildren;
            case ALLOW_MOVED_REQUESTS -> allowMovedRequests;
            case ALLOW_HISTORY_GAPS -> allowHistoryGaps;
            case ALLOW_LEGACY_OPERATIONS -> allowLegacyOperations;
            case ALLOW_OTHER_CODE -> allowOtherCode;
        };
    }

    /** Returns the details of the audit entry. */
    String describe(ApplyBound bound) {
        List<String> terms = new ArrayList<>();
        terms.add(bound.describe());
        listConfirmations().forEach(confirmation -> terms.add(confirmation.getApiName()));
        if (releaseHeld) {
            terms.add("release_held");
        }
        return String.join(", ", terms);
    }
}
