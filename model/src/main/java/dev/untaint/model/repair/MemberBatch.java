package dev.untaint.model.repair;

import dev.untaint.model.codec.Codec;
import dev.untaint.model.id.Ids;
import dev.untaint.model.spill.SpillArena;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Members of a closure, immutable and sorted by id.
 *
 * <p>Between tracers, a batch may instead hold the start times of child requests, in place of their causes, or readers
 * with the writers on which they depend. A round is then complete only when those have arrived too. Such a batch is
 * never part of a closure.
 *
 * <p>The content can move from the heap to a spill file, which changes no result. Thread-safe.
 */
public final class MemberBatch {
    public static final Codec<MemberBatch> CODEC = new MemberBatchCodec();

    public static final long MARKED = 0;

    /** The cause of a request that a pass of a replay stopped. Only the replay engine uses this and the next causes. */
    public static final long STOPPED = 1;

    /** The request was still running at the cutover, so it is never restored. */
    public static final long ABORTED = 2;

    /** The child request is not sent any more, or is delivered under another id; or the emit is not made any more. */
    public static final long UNSENT = 3;

    /** The request would be restored, but the selector of another repair matches it. */
    public static final long RETAINED = 4;

    /** The request is no member: an earlier repair had removed it, and it now belongs to the history again. */
    public static final long RESTORED = 5;

    /** The cause of all requests in a batch that takes earlier members of its run back. No closure has such a batch. */
    private static final long WITHDRAWN = 6;

    /**
     * The request is no member, but its pending or held delivery is dropped: the corrected history has a new child
     * request with its id.
     */
    public static final long DROPPED = 7;

    /** Bounds the time that the owner thread of a log group spends on one batch. */
    public static final int MAX_SIZE = 16_384;

    private final SpillableLongs ids;
    private final SpillableLongs causes;

    /** For each id, {@code causes} has {@link #MARKED}, or an earlier member that sent it or wrote what it observed. */
    public MemberBatch(long[] ids, long[] causes) {
        this.ids = new SpillableLongs(ids);
        this.causes = new SpillableLongs(causes);
    }

    public static MemberBatch merge(List<MemberBatch> batches) {
        if (batches.size() == 1) {
            return batches.getFirst();
        }
        LongArrayList ids = new LongArrayList();
        LongArrayList causes = new LongArrayList();
        for (MemberBatch batch : batches) {
            ids.addElements(ids.size(), batch.ids());
            causes.addElements(causes.size(), batch.causes());
        }
        MemberBatch merged = new MemberBatch(ids.toLongArray(), causes.toLongArray());
        LongArrays.radixSort(merged.ids(), merged.causes());
        return merged;
    }

    /** Returns a negative number, which no cause is. */
    public static long encodeStartTime(long startMillis) {
        return -startMillis;
    }

    public static long decodeStartTime(long encodedTime) {
        return -encodedTime;
    }

    public boolean hasStartTimes() {
        return size() > 0 && causes.get(0) < 0 && !hasDependencies();
    }

    /** Returns a number below all encoded start times. {@code requestId} must not be derived. */
    public static long encodeWriter(long requestId) {
        return Long.MIN_VALUE + requestId;
    }

    public static long decodeWriter(long encodedWriter) {
        return encodedWriter - Long.MIN_VALUE;
    }

    public boolean hasDependencies() {
        return size() > 0 && causes.get(0) < Long.MIN_VALUE / 2;
    }

    public int size() {
        return ids.size();
    }

    long countMarkedRequests() {
        return IntStream.range(0, size())
                .filter(index -> causes.get(index) == MARKED)
                .count();
    }

    /** Returns a negative number if {@code id} is not in this batch. */
    public int indexOf(long id) {
        int low = 0;
        int high = size() - 1;
        if (high < 0 || id < getId(low) || id > getId(high)) {
            return -1;
        }
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (getId(middle) < id) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return getId(low) == id ? low : -1;
    }

    public long getId(int index) {
        return ids.get(index);
    }

    public long getCause(int index) {
        return causes.get(index);
    }

    /** Returns whether {@code cause} is the id of a request, and none of the constants. */
    public static boolean isRequestId(long cause) {
        return cause > DROPPED;
    }

    /** Returns whether a request with {@code cause} belongs to the corrected history. */
    public static boolean isKept(long cause) {
        return cause == RESTORED || cause == DROPPED;
    }

    /** Returns whether a request with {@code cause} is removed because a selector matches it. */
    public static boolean isSelected(long cause) {
        return cause == MARKED || cause == RETAINED;
    }

    /** Returns the change that takes {@code sortedIds} out of the members of a run. */
    public static MemberBatch createWithdrawal(long[] sortedIds) {
        return create(sortedIds, WITHDRAWN);
    }

    public static MemberBatch create(long[] sortedIds, long cause) {
        long[] causes = new long[sortedIds.length];
        Arrays.fill(causes, cause);
        return new MemberBatch(sortedIds, causes);
    }

    public boolean isWithdrawal() {
        return size() > 0 && causes.get(0) == WITHDRAWN;
    }

    /** Adds this batch to {@code members}, or removes its requests from them if it is a withdrawal. */
    public void applyTo(List<MemberBatch> members) {
        if (!isWithdrawal()) {
            members.add(this);
            return;
        }
        members.replaceAll(batch -> intersects(batch) ? batch.filter(index -> indexOf(batch.getId(index)) < 0) : batch);
        members.removeIf(batch -> batch.size() == 0);
    }

    private boolean intersects(MemberBatch other) {
        MemberBatch smaller = size() < other.size() ? this : other;
        MemberBatch larger = size() < other.size() ? other : this;
        return smaller.size() > 0
                && getId(0) <= other.getId(other.size() - 1)
                && other.getId(0) <= getId(size() - 1)
                && IntStream.range(0, smaller.size()).anyMatch(index -> larger.indexOf(smaller.getId(index)) >= 0);
    }

    /** The ids of emits are derived, so they are among the last. */
    MemberBatch withoutEmits() {
        return size() > 0 && Ids.isDerived(getId(size() - 1)) ? filter(index -> !Ids.isEmitId(getId(index))) : this;
    }

    /** Returns the members whose index satisfies {@code isKept}. The result is this batch if those are all. */
    public MemberBatch filter(IntPredicate isKept) {
        int[] indexes = IntStream.range(0, size()).filter(isKept).toArray();
        return indexes.length == size()
                ? this
                : new MemberBatch(
                        Arrays.stream(indexes).mapToLong(ids::get).toArray(),
                        Arrays.stream(indexes).mapToLong(causes::get).toArray());
    }

    /** The caller must not change the result. For a spilled batch it is a copy, which is cached while in use. */
    public long[] ids() {
        return ids.getArray();
    }

    /** Like {@link #ids}. */
    public long[] causes() {
        return causes.getArray();
    }

    /** Returns the size of the content, or 0 if it is spilled. */
    public long getHeapBytes() {
        return ids.getHeapBytes() + causes.getHeapBytes();
    }

    void spillTo(SpillArena arena) {
        ids.spillTo(arena);
        causes.spillTo(arena);
    }

    @Override
    public String toString() {
        return "MemberBatch[size=" + size() + ", idHash=" + Arrays.hashCode(ids()) + "]";
    }
}
