package dev.untaint.core.resubmission;

import dev.untaint.core.record.Ids;
import dev.untaint.core.record.ResubmissionResult.SkipReason;
import dev.untaint.core.resubmission.PlanEntry.AccessKind;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongIterators;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The order in which undone requests may run again: a request is ready once all that preceded it on a field or a key
 * have finished. It is a function of the history, so nothing in it is durable. One thread uses it at a time.
 */
public final class ResubmissionPlan {
    private static final Comparator<PlanNode> ID_ORDER = Comparator.comparingLong(node -> node.id);

    /** What has become of a request's writes. */
    public enum Completion {
        RESTORED,
        MISSING,
        /** They may still be restored, so no request that must follow them runs. */
        PENDING
    }

    private final UndoneRequests requests;

    /** Their skips are created on demand, since their number has no bound if the entries have overflowed. */
    private final LongIterator unlistedIds;

    private final LongSet dependentIds;
    private final LongArrayFIFOQueue cyclicIds = new LongArrayFIFOQueue();
    private final PriorityQueue<PlanNode> ready = new PriorityQueue<>(ID_ORDER);

    /** The nodes that wait for check edges only. */
    private final TreeSet<PlanNode> checkBlocked = new TreeSet<>(ID_ORDER);

    /** The nodes that wait for no field edge, and are not ready. */
    private final TreeSet<PlanNode> keyBlocked = new TreeSet<>(ID_ORDER);

    /** Takes time in proportion to {@code entries}, so it belongs on a background thread. */
    public ResubmissionPlan(UndoneRequests requests, List<PlanEntry> entries) {
        this.requests = requests;
        var honestNodes = new Long2ObjectLinkedOpenHashMap<PlanNode>();
        var runnableNodes = new Long2ObjectLinkedOpenHashMap<PlanNode>();
        long[] ids = requests.listIds();
        unlistedIds = LongIterators.wrap(ids);
        for (long id : ids) {
            SkipReason reason = requests.findSkipReason(id);
            if (reason != SkipReason.MARKED
                    && reason != SkipReason.PARENT_UNDONE
                    && (reason != SkipReason.TOO_LARGE || requests.findReplacementId(id) != Ids.NONE)) {
                PlanNode node = new PlanNode(id, requests.getShardId(id));
                honestNodes.put(id, node);
                if (requests.findReplacementId(id) != Ids.NONE || (reason == null && requests.isInScope(id))) {
                    runnableNodes.put(id, node);
                }
            }
        }
        addValueChains(entries, honestNodes);
        removeCycles(entries, runnableNodes);
        addEdges(entries, runnableNodes, true);
        addCheckEdges(entries, runnableNodes);
        EarlierWrites earlierWrites = EarlierWrites.addDependencies(requests, entries, runnableNodes);
        dependentIds = earlierWrites.findDependentIds(honestNodes.values());
        earlierWrites.getTrackedWriters().forEach(this::checkPredecessors);
        for (PlanNode node : honestNodes.values()) {
            if (runnableNodes.containsKey(node.id)) {
                checkPredecessors(node);
            } else {
                node.markWritesMissing();
            }
        }
    }

    /** Skips the requests whose originals were interleaved, so that no serial order repeats them. Leaves no edges. */
    private void removeCycles(List<PlanEntry> entries, Long2ObjectLinkedOpenHashMap<PlanNode> nodes) {
        List<PlanNode> cyclicNodes;
        do {
            addEdges(entries, nodes, false);
            cyclicNodes = CycleFinder.findCyclicNodes(nodes.values());
            for (PlanNode node : cyclicNodes) {
                nodes.remove(node.id);
                cyclicIds.enqueue(node.id);
            }
            // An edge to a removed node stood for the edges to that node's successors too.
            nodes.values().forEach(PlanNode::removeFieldEdges);
        } while (!cyclicNodes.isEmpty());
    }

    private void addValueChains(List<PlanEntry> entries, Long2ObjectLinkedOpenHashMap<PlanNode> nodes) {
        var chain = new PlanNode.ValueChain();
        for (PlanEntry entry : entries) {
            if (entry instanceof PlanEntry.Access(long requestId, AccessKind kind) && requestId != Ids.NONE) {
                PlanNode node = nodes.get(requests.findRootId(requestId));
                if (node != null) {
                    chain = kind == AccessKind.PUT ? new PlanNode.ValueChain() : chain;
                    node.accesses.add(new PlanNode.ChainAccess(chain, chain.length++, kind != AccessKind.READ));
                }
            } else if (chain.length > 0) {
                chain = new PlanNode.ValueChain();
            }
        }
    }

    private void addEdges(List<PlanEntry> entries, Long2ObjectLinkedOpenHashMap<PlanNode> nodes, boolean withKeys) {
        EdgeBuilder builder = null;
        for (PlanEntry entry : entries) {
            if (entry instanceof PlanEntry.SequenceStart(boolean wholeKey)) {
                builder = withKeys || !wholeKey
                        ? new EdgeBuilder((predecessor, successor) -> predecessor.addSuccessor(successor, wholeKey))
                        : null;
            } else if (builder != null && entry instanceof PlanEntry.Access(long requestId, AccessKind kind)) {
                PlanNode node = nodes.get(requests.findRootId(requestId));
                if (node != null) {
                    builder.addAccess(node, kind);
                }
            }
        }
    }

    private void addCheckEdges(List<PlanEntry> entries, Long2ObjectLinkedOpenHashMap<PlanNode> nodes) {
        var builder = new EdgeBuilder(PlanNode::addCheckSuccessor);
        for (PlanEntry entry : entries) {
            if (entry instanceof PlanEntry.CheckAccess(long requestId, AccessKind kind)) {
                PlanNode node = nodes.get(requests.findRootId(requestId));
                if (requestId == Ids.NONE) {
                    builder = new EdgeBuilder(PlanNode::addCheckSuccessor);
                } else if (node != null) {
                    node.hasDescendantAdd |= kind != AccessKind.READ && requestId != node.id;
                    builder.addAccess(node, kind);
                }
            }
        }
        // pollReady releases one node of a cycle at a time, so the delays of their descendants would add up.
        List<PlanNode> senders = nodes.values().stream()
                .filter(PlanNode::hasDelayedCheckSuccessors)
                .toList();
        CycleFinder.findCyclicNodes(senders, node -> node.checkSuccessors)
                .forEach(node -> node.hasDescendantAdd = false);
    }

    public UndoneRequests getRequests() {
        return requests;
    }

    /**
     * Returns whether the readers of {@code node} need {@code undoneId}, a part of its replacement that has not run
     * again. They do not if it may need their own writes, since neither could then ever run. The entries do not tell
     * what a member of an earlier repair has read.
     */
    public boolean isRequired(PlanNode node, long undoneId) {
        long rootId = requests.findRootId(undoneId);
        return !requests.isInEarlierRepair(node.id)
                || requests.hasFailed(undoneId)
                || requests.findSkipReason(rootId) == SkipReason.MARKED
                || !(dependentIds.contains(rootId) || requests.isInEarlierRepair(rootId));
    }

    /** Removes and returns a decision that depends on no other, or returns null. */
    public Decision.@Nullable Skip pollSkip() {
        while (unlistedIds.hasNext() || !cyclicIds.isEmpty()) {
            boolean isCyclic = !unlistedIds.hasNext();
            long id = isCyclic ? cyclicIds.dequeueLong() : unlistedIds.nextLong();
            SkipReason reason = isCyclic ? SkipReason.ORDER_CONFLICT : requests.findSkipReason(id);
            if (reason != null && requests.isInScope(id) && requests.findReplacementId(id) == Ids.NONE) {
                return new Decision.Skip(id, requests.getShardId(id), reason);
            }
        }
        return null;
    }

    /**
     * Removes and returns the oldest ready node, or returns null. If {@code idle}, every node that was returned has
     * finished, so only a cycle of key or check edges can block the rest, and null means that none is left.
     */
    public @Nullable PlanNode pollReady(boolean idle) {
        if (idle && ready.isEmpty() && !keyBlocked.isEmpty()) {
            enqueueNode(checkBlocked.isEmpty() ? keyBlocked.first() : checkBlocked.first());
        }
        return ready.poll();
    }

    /** Releases the nodes that only share a key with {@code node}, which need not wait for its delayed descendants. */
    public void releaseKeys(PlanNode node) {
        for (PlanNode successor : node.keySuccessors) {
            successor.keyPredecessorCount--;
            checkPredecessors(successor);
        }
        node.keySuccessors.clear();
        if (!node.hasDescendantAdd) {
            releaseChecks(node);
        }
    }

    private void releaseChecks(PlanNode node) {
        for (PlanNode successor : node.checkSuccessors) {
            successor.checkPredecessorCount--;
            checkPredecessors(successor);
        }
        node.checkSuccessors.clear();
    }

    public void finishNode(PlanNode node, Completion completion) {
        if (completion != Completion.RESTORED) {
            node.markWritesMissing();
        }
        releaseKeys(node);
        releaseChecks(node);
        for (PlanNode successor : node.fieldSuccessors) {
            successor.deferred |= completion == Completion.PENDING;
            successor.fieldPredecessorCount--;
            checkPredecessors(successor);
        }
    }

    private void checkPredecessors(PlanNode node) {
        if (node.queued || node.fieldPredecessorCount > 0) {
            return;
        }
        if (node.keyPredecessorCount == 0 && node.checkPredecessorCount == 0) {
            enqueueNode(node);
        } else if (!node.isBarrier()) {
            keyBlocked.add(node);
            if (node.keyPredecessorCount == 0) {
                checkBlocked.add(node);
            }
        }
    }

    private void enqueueNode(PlanNode node) {
        node.queued = true;
        if (node.isBarrier()) {
            // No barrier follows another, so this recursion has depth 1.
            finishNode(node, node.deferred ? Completion.PENDING : Completion.RESTORED);
        } else {
            keyBlocked.remove(node);
            checkBlocked.remove(node);
            ready.add(node);
        }
    }
}
