package dev.untaint.oracle.replay;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Runs the passes of a scoped replay. They share a <b>prefix</b>, which runs once: the requests up to a moment at which
 * none is running, and before which none joins R. The claim determines R of each pass, so the next few start ahead of
 * their turn.
 */
final class ConcurrentPasses {
    /** Each holds a state of its own. */
    private static final int MAX_RUNNING_PASSES = 4;

    private final Pass.Setup setup;
    private final Supplier<ScopedState> createState;
    private final List<Originals.Entry> roots;
    private final List<Originals.Entry> rootsAfterPrefix;
    private final Pass prefix;
    private final Iterator<Long> claimedPasses;
    private final Map<Set<Long>, CompletableFuture<Pass>> runningPasses = new HashMap<>();

    /** Runs the prefix. */
    ConcurrentPasses(Pass.Setup setup, Supplier<ScopedState> createState) {
        this.setup = setup;
        this.createState = createState;
        claimedPasses = setup.claim().stops().values().stream()
                .map(RepairClaim.Stop::pass)
                .distinct()
                .sorted()
                .iterator();
        roots = setup.originals().listRootRequests();
        int prefixSize = countPrefixRoots();
        rootsAfterPrefix = roots.subList(prefixSize, roots.size());
        prefix = new Pass(setup, createRemoved(Set.of()), createState.get()).run(roots.subList(0, prefixSize));
    }

    /** Returns the pass without the marked requests and {@code stoppedIds}, which the claim must have in R. */
    Pass runPass(Set<Long> stoppedIds) {
        CompletableFuture<Pass> pass = runningPasses.computeIfAbsent(Set.copyOf(stoppedIds), this::startPass);
        while (runningPasses.size() < MAX_RUNNING_PASSES && claimedPasses.hasNext()) {
            long lastPass = claimedPasses.next();
            Set<Long> ids = setup.claim().stops().entrySet().stream()
                    .filter(stop -> stop.getValue().pass() <= lastPass)
                    .map(Map.Entry::getKey)
                    .collect(Collectors.toSet());
            var _ = runningPasses.computeIfAbsent(ids, this::startPass);
        }
        runningPasses.keySet().remove(stoppedIds);
        return pass.join();
    }

    /** Returns the number of roots that end with their descendants before the next starts, and have no claimed stop. */
    private int countPrefixRoots() {
        Long2LongMap endTimestampsByRoot = new Long2LongOpenHashMap(roots.size());
        roots.forEach(root -> endTimestampsByRoot.put(root.request.id(), Long.MIN_VALUE));
        for (Originals.Entry entry : setup.originals().getEntries()) {
            boolean mayJoin = setup.claim().removedIds().contains(entry.request.id())
                    && !setup.claim().isMarked().test(entry.request);
            Originals.Entry root = entry;
            while (root != null && !endTimestampsByRoot.containsKey(root.request.id())) {
                root = setup.originals().findEntry(root.request.senderId(), setup.epoch());
            }
            if (root != null) {
                endTimestampsByRoot.mergeLong(
                        root.request.id(), mayJoin ? Long.MAX_VALUE : entry.lastTimestamp, Math::max);
            }
        }
        int count = 0;
        long endTimestamp = Long.MIN_VALUE;
        for (int index = 0; index < roots.size(); index++) {
            count = endTimestamp < roots.get(index).firstOrder.timestamp() ? index : count;
            endTimestamp = Math.max(
                    endTimestamp,
                    endTimestampsByRoot.get(roots.get(index).request.id()));
        }
        return endTimestamp < Long.MAX_VALUE ? roots.size() : count;
    }

    /** The originals do not show a new child of the prefix, which may stop, or be due after the prefix's end. */
    private boolean canContinuePrefix(Set<Long> stoppedIds) {
        return stoppedIds.stream().noneMatch(id -> prefix.sentIds.contains(id.longValue()))
                && (rootsAfterPrefix.isEmpty()
                        || ((ScopedState) prefix.state).getTimestamp()
                                < rootsAfterPrefix.getFirst().firstOrder.timestamp());
    }

    private CompletableFuture<Pass> startPass(Set<Long> stoppedIds) {
        RemovedRequests removed = createRemoved(stoppedIds);
        return CompletableFuture.supplyAsync(
                () -> canContinuePrefix(stoppedIds)
                        ? prefix.fork(removed).run(rootsAfterPrefix)
                        : new Pass(setup, removed, createState.get()).run(roots),
                Thread.ofPlatform().name("oracle-pass").daemon()::start);
    }

    private RemovedRequests createRemoved(Set<Long> stoppedIds) {
        RemovedRequests removed = new RemovedRequests();
        removed.beginRepair(setup.epoch(), setup.claim());
        stoppedIds.forEach(id -> removed.addStoppedRequest(id, setup));
        return removed;
    }
}
