package dev.untaint.analysis.replay.read;

import dev.untaint.analysis.history.ExtentCache;
import dev.untaint.analysis.history.History;
import dev.untaint.analysis.replay.job.ReplayJob;
import dev.untaint.analysis.trace.collection.PageAllocator;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.Pin;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.replay.ChildBinding;
import dev.untaint.model.selector.Match;
import dev.untaint.model.selector.RequestOrigin;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** What all partitions of an engine share. Only the engine's thread changes it, between parallel phases. */
public final class ReplayContext {
    /** It should hold the records of the time window. */
    private static final long MAX_EXTENT_CACHE_BYTES = 512 << 20;

    public final ReplayJob job;
    public final History history;
    public final Topology topology;
    public final EarlierRepairs earlier;
    public final PageAllocator allocator;
    public final NewChildIndex newChildren = new NewChildIndex(this);

    /** False in a removal. */
    public final boolean replays;

    /** The engine knows the records before this offset. */
    public long endOffset = -1;

    /** The new children that are due before this timestamp run in the pass. It never decreases. */
    public long cutTimestamp;

    public final EngineMemory memory;

    final RecordCache cache;
    final ExtentCache extents;
    final ExpiredFields expiredFields;

    private final Set<Pin> pins;
    private final List<Selector> standingSelectors;

    public ReplayContext(ReplayJob job, History history, Topology topology, EngineMemory memory) {
        this.memory = memory;
        allocator = new PageAllocator(memory.budget.createSpillFile());
        this.job = job;
        this.history = history;
        this.topology = topology;
        earlier = new EarlierRepairs(job.trace().earlierClosures());
        replays = job.setup().kind().replays();
        cache = new RecordCache(memory.cacheBytes);
        extents = history.createReader()
                .createExtentCache(Math.min(memory.budget.getMaxBytes() / 8, MAX_EXTENT_CACHE_BYTES));
        expiredFields = new ExpiredFields(history);
        pins = Set.copyOf(job.pins());
        // Only a closure keeps all ids of its selector.
        standingSelectors = job.trace().earlierClosures().stream()
                .filter(closure -> !job.setup().revertedRepairIds().contains(closure.repairId()))
                .filter(closure -> closure.engineRun() == null
                        || !closure.engineRun().kind().hasTarget())
                .map(Closure::selector)
                .toList();
    }

    /** Returns whether this is a resubmit, or a revert after which an earlier removal or replay is not reverted. */
    public boolean restoresWhileRepairStands() {
        RepairKind kind = job.setup().kind();
        return kind == RepairKind.RESUBMIT || (kind == RepairKind.REVERT && !standingSelectors.isEmpty());
    }

    /**
     * Returns whether a repair whose revisions are lost has held that child, so that an operator may have released it.
     */
    public boolean mayHaveBeenHeld(ChildBinding binding) {
        return !job.setup().lostEpochs().isEmpty()
                && earlier.listNewestFirst().stream()
                        .map(repair -> repair.closure)
                        .filter(closure -> job.setup().lostEpochs().contains(closure.epoch()))
                        .mapToLong(Closure::getCutoverTimestamp)
                        .anyMatch(cutover -> binding.start().timestamp() < cutover
                                && binding.getDueOrder().timestamp() >= cutover);
    }

    public boolean isPinned(String service, String field) {
        return !pins.isEmpty() && pins.contains(new Pin(service, field));
    }

    public ShardInfo getOwner(String service, String key) {
        return Objects.requireNonNull(topology.findOwner(service, key), "the layout lacks a service that a call names");
    }

    /** Returns whether the selector of another repair keeps {@code request} removed. */
    public boolean isRetained(RequestInfo request) {
        for (Selector selector : standingSelectors) {
            if (selector.matches(request)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the time range of this repair or of an unreverted one marks the child {@code request}. */
    public boolean marksChildByRange(RequestInfo request) {
        return job.trace().scope() == null
                && (job.trace().selector().marksChildByRange(request)
                        || standingSelectors.stream().anyMatch(selector -> selector.marksChildByRange(request)));
    }

    /** Like {@link #isRetained(RequestInfo)}, for a child request whose sender may be past the retention. */
    public boolean isRetained(RequestOrigin origin) {
        return standingSelectors.stream().anyMatch(selector -> selector.matches(origin) == Match.YES);
    }

    public long getAllocatedBytes() {
        return earlier.getAllocatedBytes()
                + newChildren.getAllocatedBytes()
                + cache.getAllocatedBytes()
                + extents.getAllocatedBytes();
    }
}
