package dev.untaint.oracle.replay;

import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Runs the passes of a scoped replay. The claim determines R of each, so the next few start ahead of their turn. */
final class ConcurrentPasses {
    /** Each holds a state of its own. */
    private static final int MAX_RUNNING_PASSES = 3;

    private final Pass.Setup setup;
    private final Supplier<ScopedState> createState;
    private final Iterator<Long> claimedPasses;
    private final Map<Set<Long>, CompletableFuture<Pass>> runningPasses = new HashMap<>();

    ConcurrentPasses(Pass.Setup setup, Supplier<ScopedState> createState) {
        this.setup = setup;
        this.createState = createState;
        claimedPasses = setup.claim().stops().values().stream()
                .map(RepairClaim.Stop::pass)
                .distinct()
                .sorted()
                .iterator();
    }

    /** Returns the pass without the marked requests and {@code stoppedIds}. */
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

    private CompletableFuture<Pass> startPass(Set<Long> stoppedIds) {
        RemovedRequests removed = new RemovedRequests();
        removed.beginRepair(setup.epoch(), setup.claim());
        stoppedIds.forEach(id -> removed.addStoppedRequest(id, setup));
        Pass pass = new Pass(setup, removed, createState.get());
        return CompletableFuture.supplyAsync(
                pass::run, Thread.ofPlatform().name("oracle-pass").daemon()::start);
    }
}
