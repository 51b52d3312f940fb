package dev.untaint.analysis.fold;

/** Tells a fold which requests it leaves out. */
public interface RemovalLookup {
    /**
     * Returns {@link FoldState#CURRENT_EPOCH} for a member, the epoch of the earlier repair that undid the request, or
     * {@link FoldState#SURVIVES}. The request has a step or a send at {@code offset}.
     */
    int findRemovalEpoch(long requestId, long offset);
}
