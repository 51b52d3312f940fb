package dev.untaint.oracle.replay;

import dev.untaint.oracle.Check;
import dev.untaint.oracle.ShardId;
import dev.untaint.oracle.Violations;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * Which effects the keys of one slice have emitted, and which its shards have attempted before and after one repair.
 * The record of an attempt has no key, so each slice of a shard gets all of them. Thread-safe.
 */
final class EffectAttempts {
    /** Stands for a multiset of effect ids. */
    record Checksum(long count, long hashSum) {
        static final Checksum EMPTY = new Checksum(0, 0);

        private static Checksum compute(LongStream ids) {
            return ids.mapToObj(id -> new Checksum(1, HashCommon.murmurHash3(id)))
                    .reduce(EMPTY, Checksum::plus);
        }

        Checksum plus(Checksum other) {
            return new Checksum(count + other.count, hashSum + other.hashSum);
        }
    }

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

    /** Returns the effects that the new run of an aborted request has taken over. */
    synchronized LongSet getAdoptedIds() {
        return adoptedIds;
    }

    /** Covers the attempted effects of all keys of the slice's shards. */
    synchronized Checksum sumAttempts() {
        return Checksum.compute(LongStream.concat(
                idsBeforeRepair.longStream(), idsAfterRepair.longStream().filter(id -> !idsBeforeRepair.contains(id))));
    }

    /** Covers the attempted effects that the slice's keys have emitted. */
    synchronized Checksum sumAttemptedEmits() {
        return Checksum.compute(emittedIds.longStream().filter(this::isAttempted));
    }

    /** An idle cluster has attempted exactly the live emits that are not cancelled. */
    synchronized void checkEmits(LongSet cancelledIds, Violations violations) {
        emittedIds
                .longStream()
                .filter(id -> cancelledIds.contains(id) == isAttempted(id))
                .forEach(id -> {
                    String reason = isAttempted(id) ? " was attempted, but is cancelled" : " was never attempted";
                    violations.add(Check.EFFECTS, "effect " + id + reason);
                });
    }
}
