package dev.untaint.core.coordinator;

import dev.untaint.core.codec.Since;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A person's statement that items of a repair's worklist are dealt with: single effects, or whole categories. It
 * covers the effects that the worklist had then, and no later ones.
 *
 * @param repeatedIds its effects that were repeated on the worklist that it was checked against, which can lag behind
 *     the log groups. Null if they are too many, and in data of earlier releases: {@code timeMillis} alone then decides
 *     which repetitions it covers.
 */
public record SignOff(
        long repairId,
        String actor,
        long timeMillis,
        String note,
        long[] effectIds,
        List<CategorySize> categories,
        @Since(8) long @Nullable [] repeatedIds) {
    public SignOff(
            long repairId,
            String actor,
            long timeMillis,
            String note,
            long[] effectIds,
            List<CategorySize> categories) {
        this(repairId, actor, timeMillis, note, effectIds, categories, null);
    }

    public SignOff withRepeatedIds(long[] ids) {
        return new SignOff(repairId, actor, timeMillis, note, effectIds, categories, ids);
    }

    /** Returns its effects, except those of the categories that store only a count. */
    public LongStream streamListedIds() {
        return Stream.concat(Stream.of(effectIds), categories.stream().map(CategorySize::effectIds))
                .flatMapToLong(Arrays::stream);
    }

    /** The effects of one service that share a type and a status. */
    public record Category(String service, String type, String status) {}

    /**
     * The {@code effectCount} effects of a category that are signed off.
     *
     * @param effectIds those effects if the category can grow, or is a small one of unknown effects; else empty, so
     *     that the size does not depend on them
     * @param includesSigned whether it also covers the effects that have an earlier sign-off
     * @param omittedIds if the category cannot grow: its effects that a later worklist has, and that this does not
     *     cover
     * @param reopenedIds the effects that were open again after an earlier sign-off, and that this closes. Null if
     *     {@code effectIds} has only open ones, and in data of earlier releases: it then closes any repeated effect.
     */
    public record CategorySize(
            Category category,
            int effectCount,
            @Since(4) long[] effectIds,
            @Since(4) boolean includesSigned,
            @Since(7) long[] omittedIds,
            @Since(7) long @Nullable [] reopenedIds) {}
}
