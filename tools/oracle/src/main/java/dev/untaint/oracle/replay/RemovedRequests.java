package dev.untaint.oracle.replay;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/** R, as the reasons for which a request is in it: a selector, a repair that removed it, or an abort. */
final class RemovedRequests {
    private record Removal(int epoch, boolean isStopped) {}

    private final Map<Integer, Predicate<Request>> selectorsByEpoch = new HashMap<>();
    private final Long2ObjectMap<Removal> removals = new Long2ObjectOpenHashMap<>();

    private final LongSet abortedIds = new LongOpenHashSet();

    boolean contains(Request request) {
        return abortedIds.contains(request.id()) || isExcluded(request);
    }

    /** Returns whether the request is in R for another reason than a selector. */
    boolean hasJoined(long requestId) {
        return removals.containsKey(requestId) || abortedIds.contains(requestId);
    }

    /** Returns whether {@code request} is in R only because a cutover has aborted it. */
    boolean isOnlyAborted(Request request) {
        return abortedIds.contains(request.id()) && !isExcluded(request);
    }

    /** Returns whether {@code request} is in R for another reason than an abort. */
    private boolean isExcluded(Request request) {
        if (removals.containsKey(request.id())) {
            return true;
        }
        for (Predicate<Request> selector : selectorsByEpoch.values()) {
            if (selector.test(request)) {
                return true;
            }
        }
        return false;
    }

    /** Adds the marked requests of {@code claim}, or takes out those that it restores. */
    void beginRepair(int epoch, RepairClaim claim) {
        int undoneEpoch = claim.undoneEpoch();
        switch (claim.kind()) {
            case REMOVE, REPLAY -> selectorsByEpoch.put(epoch, claim.isMarked());
            case RESUBMIT, REVERT ->
                removals.values()
                        .removeIf(removal ->
                                removal.epoch == undoneEpoch || (removal.isStopped && removal.epoch > undoneEpoch));
        }
        if (claim.kind() == RepairClaim.Kind.REVERT) {
            selectorsByEpoch.remove(undoneEpoch);
        }
    }

    void addMember(long requestId, int epoch) {
        removals.put(requestId, new Removal(epoch, false));
    }

    void addStoppedRequest(long requestId, Pass.Setup setup) {
        removals.put(requestId, new Removal(setup.epoch(), true));
        Originals.Entry entry = setup.originals().findEntry(requestId, setup.epoch());
        if (entry != null && entry.isRunningAt(setup.epoch())) {
            abortRequest(requestId);
        }
    }

    /** The request had not ended when it was removed, so it never leaves R. A stop does not keep it from a new run. */
    void abortRequest(long requestId) {
        abortedIds.add(requestId);
        removals.computeIfPresent(requestId, (_, removal) -> removal.isStopped ? null : removal);
    }
}
