package dev.untaint.core.resubmission;

import dev.untaint.core.history.Terms;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.Rerun.PriorPosition;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The log positions of an undone tree's first and last restored write to each field. They order two writes that the
 * first run does not order. {@link Rerun#lastPositions} and {@link Footprint#lastPositions} carry them, under the
 * field's term with a flag that no field term has.
 */
final class RestoredPositions {
    private static final long FIRST_FLAG = 1L << Terms.FIELD_TERM_BITS;
    private static final long LAST_FLAG = FIRST_FLAG << 1;

    private final Map<Long, PriorPosition> firstPositions = new LinkedHashMap<>();
    private final Map<Long, PriorPosition> lastPositions = new LinkedHashMap<>();

    static boolean isEntry(PriorPosition prior) {
        return prior.term() >= FIRST_FLAG;
    }

    /** Returns 0 if the original of {@code rerun} has no restored write to the field {@code term}. */
    static long findFirstPosition(Rerun rerun, long term) {
        return findPosition(rerun, term | FIRST_FLAG);
    }

    /** Returns 0 if the original of {@code rerun} has no restored write to the field {@code term}. */
    static long findLastPosition(Rerun rerun, long term) {
        return findPosition(rerun, term | LAST_FLAG);
    }

    private static long findPosition(Rerun rerun, long flaggedTerm) {
        return rerun.findLastPosition(new PriorPosition(flaggedTerm, 0, 0)).position();
    }

    void addWrite(long term, long position) {
        addEntry(new PriorPosition(term | FIRST_FLAG, position, 0));
        addEntry(new PriorPosition(term | LAST_FLAG, position, 0));
    }

    /** {@code entry} must satisfy {@link #isEntry}. */
    void addEntry(PriorPosition entry) {
        if (entry.term() < LAST_FLAG) {
            firstPositions.merge(entry.term(), entry, PriorPosition::selectEarlier);
        } else {
            lastPositions.merge(entry.term(), entry, PriorPosition::selectLater);
        }
    }

    int getFieldCount() {
        return firstPositions.size();
    }

    /** Returns {@code positions}, followed by the entries. */
    List<PriorPosition> appendEntries(List<PriorPosition> positions) {
        return Stream.concat(
                        positions.stream(),
                        Stream.concat(firstPositions.values().stream(), lastPositions.values().stream()))
                .toList();
    }
}
