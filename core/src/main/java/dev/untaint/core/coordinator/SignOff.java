package dev.untaint.core.coordinator;

import java.util.List;

/**
 * A person's statement that items of a repair's worklist are dealt with: single effects, or whole categories. Its size
 * does not depend on how many effects a category has.
 */
public record SignOff(
        long repairId, String actor, long timeMillis, String note, long[] effectIds, List<CategorySize> categories) {
    /** The effects of one service that share a type and a status. */
    public record Category(String service, String type, String status) {}

    /** A category as the signer saw it. The sign-off does not cover it once it has another {@code effectCount}. */
    public record CategorySize(Category category, int effectCount) {}
}
