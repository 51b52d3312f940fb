package dev.untaint.oracle.replay;

import dev.untaint.oracle.Check;
import dev.untaint.oracle.ShardId;
import dev.untaint.oracle.Violations;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/** Which effects were emitted, and which the shards have attempted before and after one repair. Thread-safe. */
final class EffectAttempts {
    private final Set<ShardId> activatedShards = new HashSet<>();
    private final LongSet emittedIds = new LongOpenHashSet();
    private final LongSet adoptedIds = new LongOpenHashSet();
    private final LongSet idsBeforeRepair = new LongOpenHashSet();
    private final LongSet idsAfterRepair = new LongOpenHashSet();

    synchronized void addActivation(ShardId shard) {
        activatedShards.add(shard);
    }

    synchronized void addEmit(long effectId) {
        if (!emittedIds.add(effectId)) {
            adoptedIds.add(effectId);
        }
    }

    synchronized void addAttempt(ShardId shard, long effectId) {
        (activatedShards.contains(shard) ? idsAfterRepair : idsBeforeRepair).add(effectId);
    }

    synchronized boolean isAttemptedBeforeRepair(long effectId) {
        return idsBeforeRepair.contains(effectId);
    }

    synchronized boolean isAttempted(long effectId) {
        return idsBeforeRepair.contains(effectId) || idsAfterRepair.contains(effectId);
    }

    /** Returns whether the new run of an aborted request has taken over the effect. */
    synchronized boolean isAdopted(long effectId) {
        return adoptedIds.contains(effectId);
    }

    /** An idle cluster has attempted exactly the live emits that are not cancelled, and so no emit of a rerun. */
    synchronized void checkAttempts(EffectPairing pairing, Violations violations) {
        Stream.of(emittedIds, idsBeforeRepair, idsAfterRepair)
                .flatMapToLong(LongSet::longStream)
                .forEach(id -> {
                    boolean isExpected =
                            emittedIds.contains(id) && pairing.getStatus(id) != EffectPairing.Status.CANCELLED;
                    if (isExpected != isAttempted(id)) {
                        violations.add(
                                Check.EFFECTS,
                                "effect " + id
                                        + (isExpected
                                                ? " was never attempted"
                                                : " was attempted, but is cancelled or has no live emit"));
                    }
                });
    }
}
