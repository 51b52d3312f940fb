package dev.untaint.analysis.trace.closure;

import dev.untaint.model.id.Ids;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.EngineRun;
import dev.untaint.model.repair.EngineSetup;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.spill.MemoryBudget;
import dev.untaint.model.spill.SpillException;
import java.time.Instant;
import java.util.Arrays;

/** Explains why a repair is impossible. Each method returns an empty string if it is possible. */
public final class Refusals {
    private static final int MEBIBYTE_SHIFT = 20;

    private Refusals() {}

    public static String checkSelector(TraceJob job) {
        if (job.selector().getSearchStartMillis() >= job.coveredFromMillis() || job.coveredFromMillis() == 0) {
            return "";
        }
        return "the selector reaches back past retention" + describeCoverage(job)
                + "; set `from` to that time or later";
    }

    /** The result holds only if the round is complete: see {@link RetentionCheck}. */
    public static String checkRetention(TraceJob job, RetentionCheck retention) {
        long requestId = retention.findUncoveredId();
        if (requestId == Ids.NONE) {
            return "";
        }
        boolean isNamed = Arrays.binarySearch(job.selector().listNamedIds(), requestId) >= 0;
        return (isNamed ? "the selector names request " : "the closure has request ") + Ids.formatRequestId(requestId)
                + ", which is past retention" + describeCoverage(job);
    }

    /**
     * The tracer knows only the recorded history. So it refuses a member that may have a step before the commit of a
     * repair that the replay engine computed, or among the copied records of that time.
     */
    public static String checkEngineRepairs(TraceJob job, RetentionCheck retention, long firstWriteOffset) {
        for (Closure closure : job.earlierClosures()) {
            EngineRun run = closure.engineRun();
            if (run != null
                    && (Ids.getTimeMillis(retention.getOldestId()) <= run.idLimitMillis()
                            || firstWriteOffset < closure.endOffset()
                            || (run.hasNewChildren() && mayMarkNewChild(job.selector(), run)))) {
                return EngineSetup.NEEDED_TEXT;
            }
        }
        return "";
    }

    /** No step record leads to a child request that only a replay has. */
    private static boolean mayMarkNewChild(Selector selector, EngineRun run) {
        return selector.getSearchStartMillis() <= run.idLimitMillis()
                || Arrays.stream(selector.listNamedIds()).anyMatch(Ids::isDerived);
    }

    public static String checkClosure(TraceJob job, Members members) {
        return checkClosureSize(job, members.getCount());
    }

    public static String checkClosureSize(TraceJob job, long memberCount) {
        if (memberCount > job.maxMembers()) {
            return "the closure exceeds the maximum closure size of " + job.maxMembers() + " requests";
        }
        return "";
    }

    public static String checkMemory(Members members, long allocatedBytes, long otherBytes, long maxBytes) {
        if (allocatedBytes + otherBytes <= maxBytes) {
            return "";
        }
        return "the closure exceeds the tracer's memory budget of " + (maxBytes >> MEBIBYTE_SHIFT) + " MiB after "
                + members.getCount() + " requests" + describeRemedy(allocatedBytes, otherBytes, maxBytes);
    }

    public static String describeFullDisk(Members members, SpillException error) {
        return "the closure exceeds the tracer's memory budget after " + members.getCount() + " requests, and "
                + error.getMessage() + "; free disk space on the log nodes, or give them more heap";
    }

    public static String describeRemedy(long allocatedBytes, long otherBytes, long maxBytes) {
        return allocatedBytes > maxBytes
                ? "; give the log nodes more heap, or narrow the selector"
                : "; " + MemoryBudget.CONTENTION_TEXT
                        + Math.ceilDiv(otherBytes, 1 << MEBIBYTE_SHIFT)
                        + " MiB of it, so try again when they have ended, or give the log nodes more heap";
    }

    public static String describeCoverage(TraceJob job) {
        return ": the oldest time that the history covers is " + Instant.ofEpochMilli(job.coveredFromMillis());
    }
}
