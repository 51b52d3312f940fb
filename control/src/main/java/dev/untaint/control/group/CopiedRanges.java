package dev.untaint.control.group;

import dev.untaint.model.repair.Closure;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The ranges of a group's history in which copied records lie among its own. Their order there says nothing about the
 * repairs that had committed by the end of the copy: any of them may be a member's, or hold a value that a repair has
 * made obsolete. So each range counts as a second range of each of those closures. Immutable.
 */
public record CopiedRanges(List<Range> ranges) {
    static final CopiedRanges EMPTY = new CopiedRanges(List.of());

    /** {@code epoch} is the group's at the end of the copy. */
    public record Range(int epoch, long firstOffset, long endOffset) {}

    CopiedRanges withRange(Range range) {
        return new CopiedRanges(Stream.concat(ranges.stream(), Stream.of(range)).toList());
    }

    CopiedRanges withoutExpired(long expiredOffset) {
        return new CopiedRanges(
                ranges.stream().filter(range -> range.endOffset > expiredOffset).toList());
    }

    /** Returns whether retained copies may have records of the members of the repair of {@code epoch}. */
    boolean mayHaveMembers(int epoch) {
        return !ranges.isEmpty() && ranges.getLast().epoch >= epoch;
    }

    /** Returns {@code closures} with an entry for each range, in the order of their end offsets. */
    List<Closure> addRanges(List<Closure> closures) {
        if (ranges.isEmpty()) {
            return closures;
        }
        List<Closure> result = new ArrayList<>(closures);
        for (Range range : ranges) {
            // A search for members starts at the end of the list, so only the last range needs them.
            boolean last = range.equals(ranges.getLast());
            closures.stream()
                    .filter(closure -> closure.epoch() <= range.epoch)
                    .limit(last ? Long.MAX_VALUE : 1)
                    .forEach(closure -> result.add(closure.withContent(
                            last ? closure.batches() : List.of(), range.firstOffset, range.endOffset)));
        }
        result.sort(Comparator.comparingLong(Closure::endOffset));
        return result;
    }

    /** Returns {@code closure} with offsets that include all steps of its members. */
    Closure widenClosure(Closure closure) {
        long firstOffset = closure.firstOffset();
        long endOffset = closure.endOffset();
        for (Range range : ranges) {
            if (closure.epoch() <= range.epoch) {
                firstOffset = Math.min(firstOffset, range.firstOffset);
                endOffset = Math.max(endOffset, range.endOffset);
            }
        }
        return closure.withContent(closure.batches(), firstOffset, endOffset);
    }
}
