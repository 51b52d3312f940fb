package dev.untaint.model.repair;

import dev.untaint.model.codec.Since;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The size of a repair. Members are those of all groups; the other counts are those of one group, or a sum.
 *
 * @param taintedRequests the requests that the repair removes, including the marked ones
 * @param effects the emits in the feeds. It is not the number of a repair's effects, since the shards add others.
 * @param replay present if the replay engine computes the repair
 */
public record TraceCounts(
        long markedRequests,
        long taintedRequests,
        long dirtyFields,
        long effects,
        @Since(9) @Nullable ReplayCounts replay,
        @Since(9) List<Finding> findings) {
    public static final TraceCounts ZERO = new TraceCounts(0, 0, 0, 0);

    /** Creates the counts of a tracer, without findings. */
    public TraceCounts(long markedRequests, long taintedRequests, long dirtyFields, long effects) {
        this(markedRequests, taintedRequests, dirtyFields, effects, null);
    }

    /** Creates counts without findings. */
    public TraceCounts(
            long markedRequests, long taintedRequests, long dirtyFields, long effects, @Nullable ReplayCounts replay) {
        this(markedRequests, taintedRequests, dirtyFields, effects, replay, List.of());
    }

    public long getRerunRequests() {
        return replay == null ? 0 : replay.rerunRequests();
    }

    /** Combines the counts of two groups. */
    public TraceCounts merge(TraceCounts other) {
        return new TraceCounts(
                        Math.max(markedRequests, other.markedRequests),
                        Math.max(taintedRequests, other.taintedRequests),
                        dirtyFields + other.dirtyFields,
                        effects + other.effects,
                        replay == null
                                ? other.replay
                                : replay.merge(Objects.requireNonNullElse(other.replay, ReplayCounts.ZERO)),
                        findings)
                .plusFindings(other.findings);
    }

    public TraceCounts plusFindings(List<Finding> added) {
        return new TraceCounts(
                markedRequests,
                taintedRequests,
                dirtyFields,
                effects,
                replay,
                Finding.sumCounts(Stream.concat(findings.stream(), added.stream())));
    }

    /** Returns these counts with {@code count} more cases of a {@code kind} that has no subject. */
    public TraceCounts plusFindings(Finding.Kind kind, long count) {
        return count == 0 ? this : plusFindings(List.of(new Finding(kind, "", count)));
    }

    /** Returns the sum over all subjects. */
    public long countFindings(Finding.Kind kind) {
        return streamFindings(kind).mapToLong(Finding::count).sum();
    }

    public long countFindings(Finding.Kind kind, String subject) {
        return streamFindings(kind)
                .filter(finding -> finding.subject().equals(subject))
                .mapToLong(Finding::count)
                .sum();
    }

    private Stream<Finding> streamFindings(Finding.Kind kind) {
        return findings.stream().filter(finding -> finding.kind() == kind);
    }
}
