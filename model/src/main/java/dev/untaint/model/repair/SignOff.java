package dev.untaint.model.repair;

import dev.untaint.model.codec.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A person's statement that rows of a repair's worklist are dealt with: single ones, or those of whole categories. It
 * covers the versions that its signer has listed, and no others.
 *
 * @param repeatedIds only in data of schema version 8: its effects that the signer saw as repeated
 * @param versions those of {@code effectIds}. Null in data of earlier releases.
 */
public record SignOff(
        long repairId,
        String actor,
        long timeMillis,
        String note,
        long[] effectIds,
        List<CategorySize> categories,
        @Since(8) long @Nullable [] repeatedIds,
        @Since(9) long @Nullable [] versions) {
    /** The rows of one service that share a type and a status. */
    public record Category(String service, String type, String status) {}

    /** Identifies all rows that a category has had at a sign-off. */
    public record RowSet(int rowCount, long idDigest) {}

    /**
     * The {@code effectCount} rows of a category that are signed off: {@code effectIds}, and the initial versions of
     * all {@code rows} except {@code omittedIds}.
     *
     * @param includesSigned whether it also covers the rows that have an earlier sign-off
     * @param reopenedIds unused, and only in data of schema versions 7 and 8
     * @param versions those of {@code effectIds}. Null in data of earlier releases, where no {@code effectIds} stand
     *     for all rows.
     */
    public record CategorySize(
            Category category,
            int effectCount,
            @Since(4) long[] effectIds,
            @Since(4) boolean includesSigned,
            @Since(7) long[] omittedIds,
            @Since(7) long @Nullable [] reopenedIds,
            @Since(9) long @Nullable [] versions,
            @Since(9) @Nullable RowSet rows) {}
}
