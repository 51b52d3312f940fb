package dev.untaint.analysis.history;

import dev.untaint.model.repair.Closure;
import dev.untaint.model.topology.Topology;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What selections and reports read of a log group's replica. Call it on the group's owner thread. */
public interface GroupView {
    /** Returns the layout as this replica knows it. Any thread may call. */
    Topology getTopology();

    /** Returns the history of the streams and keys that the group holds now. */
    History getHistory();

    /** Returns the time from which no record has expired, or 0 if none has. */
    long getExpiredBeforeMillis();

    /** Returns the time of the last accepted loss, or 0. */
    long getLossMillis();

    /** Returns each retained closure once, in epoch order. */
    List<Closure> getSavedClosures();

    /** Returns whether this group has committed the repair, even if its closure has expired since. */
    boolean hasCommitted(long repairId);

    /** Returns the retained closures before {@code epoch} for a tracer. Copied streams repeat them. */
    List<Closure> getClosuresBefore(int epoch);

    /** Returns the closure of a committed repair, or what a run has found so far, or null. */
    @Nullable Closure findClosure(long repairId);
}
