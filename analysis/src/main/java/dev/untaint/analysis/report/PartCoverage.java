package dev.untaint.analysis.report;

import dev.untaint.analysis.report.block.PartOutput;
import dev.untaint.analysis.report.block.ReportBlock;
import dev.untaint.analysis.report.exposed.ExposedQueries;
import dev.untaint.analysis.report.lost.OrphanList;
import dev.untaint.analysis.report.scan.GroupClosure;
import dev.untaint.model.id.Ids;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.selector.Selector;
import java.util.Arrays;

/**
 * Decides whether a group's history still has all that a {@link ReportPart} reads. A scan skips the records that expire
 * while it runs, so this follows the scan. A shard's gaps are reported by the scan that needs the shard.
 */
final class PartCoverage {
    private PartCoverage() {}

    /** {@code source} must have the whole closure, with its restored requests. */
    static void writeGaps(ReportPart part, GroupClosure source, PartOutput output) {
        if (!source.hasRecordsFrom(findStartMillis(part, source))) {
            output.addBlock(
                    new ReportBlock.Gap("records of the oldest requests have expired in log group " + source.group()));
        }
        if (part != ReportPart.MEMBER_IDS && source.mayHaveLostMemberSteps()) {
            output.addBlock(
                    new ReportBlock.Gap("log group " + source.group() + " may have lost records of these requests"));
        }
        if (source.hasExpired()) {
            output.addBlock(new ReportBlock.Expiry(source.closure().repairId()));
        }
    }

    /** Returns the time of the oldest record that {@code part} may read, or the maximum if none precedes the commit. */
    private static long findStartMillis(ReportPart part, GroupClosure source) {
        Closure closure = source.closure();
        long revisionMillis = source.mayLackRevisions() ? 0 : Long.MAX_VALUE;
        return switch (part) {
            // An open plan keeps its history, and a committed repair has these in the records of its commit.
            case MEMBER_IDS, CHANGES, EFFECTS, VIOLATIONS, PREVIEW, RECONCILER_CHILDREN, EXPIRED_WORK -> Long.MAX_VALUE;
            case TIMED_OUT -> source.committed() ? source.findEarliestCreationMillis() : Long.MAX_VALUE;
            case REPLAYED, RESPONSES, STOPPED, MOVED, NEW_CHILDREN -> revisionMillis;
            case HONEST -> Math.min(revisionMillis, findPinnedWriteMillis(source));
            case PINNED_WRITES -> findPinnedWriteMillis(source);
            case MEMBERS, UNDONE, MARKED_CHILDREN -> Math.min(revisionMillis, findFirstRequestMillis(source));
            // A rerun request can be older than every member, and its first record is at the closure's first offset.
            case EXTERNAL_CALLS ->
                closure.engineRun() == null
                                || closure.firstOffset() >= source.history().getStartOffset()
                        ? Math.min(revisionMillis, findFirstRequestMillis(source))
                        : 0;
            case EXPOSED, EXPOSED_COUNT, LOST_REPLIES, CORRUPTED_KEYS ->
                Math.min(revisionMillis, ExposedQueries.getFirstCorruptionMillis(closure, source.earlierClosures()));
            case ORPHANS -> OrphanList.findStartMillis(source);
        };
    }

    /** Only the revisions of an earlier replay describe a request with a derived id. */
    private static long findFirstRequestMillis(GroupClosure source) {
        return source.closure().hasDerivedId()
                ? ExposedQueries.getFirstCorruptionMillis(source.closure(), source.earlierClosures())
                : source.closure().findFirstMemberMillis();
    }

    /** A selector also marks requests that an earlier repair has removed. */
    private static long findPinnedWriteMillis(GroupClosure source) {
        if (source.closure().pins().isEmpty()) {
            return Long.MAX_VALUE;
        }
        Selector selector = source.closure().selector();
        long selectorMillis = Arrays.stream(selector.listNamedIds())
                .map(Ids::getTimeMillis)
                .reduce(selector.getSearchStartMillis(), Math::min);
        return source.earlierClosures().stream()
                .mapToLong(earlier -> Math.max(selectorMillis, earlier.findFirstMemberMillis()))
                .reduce(source.closure().findFirstMemberMillis(), Math::min);
    }
}
