package dev.untaint.core.resubmission;

import dev.untaint.core.record.Ids;
import dev.untaint.core.record.ResubmissionResult.SkipReason;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An undone request with its descendants, as a node of the {@link ResubmissionPlan}. A node without an id is a barrier,
 * which replaces the edges from each of its predecessors to each of its successors.
 */
public final class PlanNode {
    /** The accesses to a field from one set or delete up to the next. Each read depends on the writes before it. */
    static final class ValueChain {
        int length;
        int firstMissingIndex = Integer.MAX_VALUE;
    }

    record ChainAccess(ValueChain chain, int index, boolean write) {}

    final long id;
    final int shardId;

    /** Edges for accesses to a field that do not commute. They are never ignored. */
    final List<PlanNode> fieldSuccessors = new ArrayList<>();

    /** Edges for steps on one key. They are ignored where they form a cycle. */
    final List<PlanNode> keySuccessors = new ArrayList<>();

    /** Edges for {@link PlanEntry.CheckAccess}. They skip no request, and are the first to be ignored on a cycle. */
    final List<PlanNode> checkSuccessors = new ArrayList<>();

    final List<ChainAccess> accesses = new ArrayList<>();
    int fieldPredecessorCount;
    int keyPredecessorCount;
    int checkPredecessorCount;

    /** Whether a descendant has an add with a {@link PlanEntry.CheckAccess}. False on a cycle of check edges. */
    boolean hasDescendantAdd;

    boolean deferred;
    boolean queued;

    PlanNode(long id, int shardId) {
        this.id = id;
        this.shardId = shardId;
    }

    public long getId() {
        return id;
    }

    public int getShardId() {
        return shardId;
    }

    public boolean hasFieldSuccessors() {
        return !fieldSuccessors.isEmpty();
    }

    /** Returns whether a successor's at_least must follow the node's delayed descendants. */
    public boolean hasDelayedCheckSuccessors() {
        return hasDescendantAdd && !checkSuccessors.isEmpty();
    }

    /** Returns why the request cannot run after what has become of its predecessors, or null. */
    public @Nullable SkipReason findSkipReason() {
        if (deferred) {
            return SkipReason.DEPENDENCY_PENDING;
        }
        return accesses.stream().anyMatch(access -> !access.write && access.chain.firstMissingIndex < access.index)
                ? SkipReason.DEPENDENCY_SKIPPED
                : null;
    }

    boolean isBarrier() {
        return id == Ids.NONE;
    }

    void addSuccessor(PlanNode successor, boolean wholeKey) {
        if (wholeKey) {
            keySuccessors.add(successor);
            successor.keyPredecessorCount++;
        } else {
            fieldSuccessors.add(successor);
            successor.fieldPredecessorCount++;
        }
    }

    void addCheckSuccessor(PlanNode successor) {
        checkSuccessors.add(successor);
        successor.checkPredecessorCount++;
    }

    void removeFieldEdges() {
        fieldSuccessors.clear();
        fieldPredecessorCount = 0;
    }

    /** Notes that the request's writes are not restored. */
    void markWritesMissing() {
        for (ChainAccess access : accesses) {
            if (access.write) {
                access.chain.firstMissingIndex = Math.min(access.chain.firstMissingIndex, access.index);
            }
        }
    }
}
