package dev.untaint.core.resubmission;

import dev.untaint.core.record.Ids;
import dev.untaint.core.record.ResubmissionResult.SkipReason;
import dev.untaint.core.resubmission.PlanEntry.AccessKind;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the requests of a {@link ResubmissionPlan} depend on the honest writes that they read before an earlier repair
 * undid them. Such a writer is either restored already or missing, so it has no predecessors and is on no cycle.
 * Its replacement can be undone too, and can have read what a reader wrote: see {@link #findDependentIds}.
 */
final class EarlierWrites {
    private final UndoneRequests requests;
    private final Long2ObjectMap<PlanNode> runnableNodes;
    private final Long2ObjectLinkedOpenHashMap<PlanNode> writers = new Long2ObjectLinkedOpenHashMap<>();
    private final Set<PlanNode> trackedWriters = new LinkedHashSet<>();
    private final Set<PlanNode> waitingReaders = new LinkedHashSet<>();

    /** The writers in {@link #chain} since its last read that have run again. */
    private final List<PlanNode> replacedWriters = new ArrayList<>();

    private PlanNode.ValueChain chain = new PlanNode.ValueChain();
    private @Nullable PlanNode barrier;

    private EarlierWrites(UndoneRequests requests, Long2ObjectMap<PlanNode> runnableNodes) {
        this.requests = requests;
        this.runnableNodes = runnableNodes;
    }

    static EarlierWrites addDependencies(
            UndoneRequests requests, List<PlanEntry> entries, Long2ObjectMap<PlanNode> runnableNodes) {
        EarlierWrites writes = new EarlierWrites(requests, runnableNodes);
        for (PlanEntry entry : entries) {
            if (entry instanceof PlanEntry.EarlierAccess(long requestId, AccessKind kind)) {
                writes.addAccess(requestId, kind);
            }
        }
        writes.writers.values().stream()
                .filter(writer -> requests.findReplacementId(writer.id) == Ids.NONE)
                .forEach(PlanNode::markWritesMissing);
        return writes;
    }

    /** Returns the writers whose replacements must be tracked to their ends before their readers are ready. */
    Set<PlanNode> getTrackedWriters() {
        return trackedWriters;
    }

    /**
     * Returns the ids of those of {@code nodes} that cannot run without a write of a tracked writer's reader. It omits
     * a tracked writer's replacement that needs no reader which waits for it in turn.
     */
    LongSet findDependentIds(Collection<PlanNode> nodes) {
        LongSet dependentIds = new LongOpenHashSet();
        if (waitingReaders.isEmpty()) {
            return dependentIds;
        }
        Map<PlanNode.ValueChain, NavigableMap<Integer, PlanNode>> readersByChain = new HashMap<>();
        for (PlanNode node : nodes) {
            for (PlanNode.ChainAccess access : node.accesses) {
                if (!access.write()) {
                    readersByChain
                            .computeIfAbsent(access.chain(), _ -> new TreeMap<>())
                            .put(access.index(), node);
                }
            }
        }
        Deque<PlanNode> unvisited = new ArrayDeque<>(waitingReaders);
        while (!unvisited.isEmpty()) {
            for (PlanNode.ChainAccess access : unvisited.removeFirst().accesses) {
                NavigableMap<Integer, PlanNode> readers = readersByChain.get(access.chain());
                while (access.write() && readers != null && readers.higherKey(access.index()) != null) {
                    PlanNode reader = readers.pollLastEntry().getValue();
                    if (dependentIds.add(reader.id)) {
                        unvisited.add(reader);
                    }
                }
            }
        }
        LongSet replacementIds = new LongOpenHashSet();
        trackedWriters.forEach(writer -> replacementIds.addAll(requests.listUndoneReplacementRootIds(writer.id)));
        replacementIds.retainAll(dependentIds);
        if (!replacementIds.isEmpty()) {
            findMutuallyDependentNodes(nodes).forEach(node -> replacementIds.remove(node.id));
            dependentIds.removeAll(replacementIds);
        }
        return dependentIds;
    }

    /** Returns copies of the nodes on a cycle in which each needs a write of the previous one, or is replaced by it. */
    private List<PlanNode> findMutuallyDependentNodes(Collection<PlanNode> nodes) {
        Long2ObjectMap<PlanNode> copies = new Long2ObjectLinkedOpenHashMap<>();
        List<PlanNode> originals =
                Stream.concat(nodes.stream(), trackedWriters.stream()).toList();
        originals.forEach(node -> copies.put(node.id, new PlanNode(node.id, node.shardId)));
        Map<PlanNode.ValueChain, List<PlanNode>> barriersByChain = new HashMap<>();
        for (PlanNode node : originals) {
            PlanNode copy = copies.get(node.id);
            for (PlanNode.ChainAccess access : node.accesses) {
                PlanNode value = barriersByChain
                        .computeIfAbsent(access.chain(), EarlierWrites::createBarriers)
                        .get(access.index());
                if (access.write()) {
                    copy.addSuccessor(value, false);
                } else {
                    value.addSuccessor(copy, false);
                }
            }
            for (long replacementId : requests.listUndoneReplacementRootIds(node.id)) {
                PlanNode replacement = copies.get(replacementId);
                if (replacement != null) {
                    replacement.addSuccessor(copy, false);
                }
            }
        }
        return CycleFinder.findCyclicNodes(copies.values());
    }

    /** Returns one barrier for the value at each access in {@code valueChain}. Each follows the previous one. */
    private static List<PlanNode> createBarriers(PlanNode.ValueChain valueChain) {
        List<PlanNode> barriers = Stream.generate(() -> new PlanNode(Ids.NONE, 0))
                .limit(valueChain.length)
                .toList();
        for (int index = 1; index < barriers.size(); index++) {
            barriers.get(index - 1).addSuccessor(barriers.get(index), false);
        }
        return barriers;
    }

    private void startChain() {
        chain = new PlanNode.ValueChain();
        barrier = null;
        replacedWriters.clear();
    }

    private void addAccess(long requestId, AccessKind kind) {
        long rootId = requests.findRootId(requestId);
        if (requestId == Ids.NONE) {
            startChain();
        } else if (kind == AccessKind.READ) {
            addRead(runnableNodes.get(rootId));
        } else if (rootId != Ids.NONE && requests.findSkipReason(rootId) != SkipReason.MARKED) {
            if (kind == AccessKind.PUT) {
                startChain();
            }
            if (requests.isInEarlierRepair(rootId)) {
                addWrite(writers.computeIfAbsent(rootId, id -> new PlanNode(id, requests.getShardId(id))));
            }
        }
    }

    private void addWrite(PlanNode writer) {
        writer.accesses.add(new PlanNode.ChainAccess(chain, chain.length++, true));
        if (requests.findReplacementId(writer.id) != Ids.NONE) {
            replacedWriters.add(writer);
        }
    }

    private void addRead(@Nullable PlanNode reader) {
        if (reader == null) {
            return;
        }
        reader.accesses.add(new PlanNode.ChainAccess(chain, chain.length++, false));
        for (PlanNode writer : replacedWriters) {
            barrier = barrier == null ? new PlanNode(Ids.NONE, 0) : barrier;
            writer.addSuccessor(barrier, false);
            trackedWriters.add(writer);
        }
        replacedWriters.clear();
        if (barrier != null) {
            barrier.addSuccessor(reader, false);
            waitingReaders.add(reader);
        }
    }
}
