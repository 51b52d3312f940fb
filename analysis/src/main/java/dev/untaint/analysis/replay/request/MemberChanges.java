package dev.untaint.analysis.replay.request;

import dev.untaint.analysis.replay.read.ReplayContext;
import dev.untaint.model.id.Ids;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.replay.Removal;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Turns the changes of a {@link RequestTable} into the batches of a closure, and counts them. Not thread-safe. */
public final class MemberChanges {
    private enum Category {
        NONE,
        MARKED,
        STOPPED,
        UNSENT,
        TAINTED,
        RESTORED,
        /** A lost request that a revert keeps removed. As a retained member, it is a candidate of later reverts. */
        DEFERRED,
        /** An earlier repair has removed or selected it, or only its delivery is dropped. */
        UNCOUNTED
    }

    private final ReplayContext context;
    private final RequestTable table;
    private final Long2LongOpenHashMap causes = new Long2LongOpenHashMap();
    private final Long2IntOpenHashMap categories = new Long2IntOpenHashMap();
    private final long[] counts = new long[Category.values().length];
    private LongOpenHashSet changedIds = new LongOpenHashSet();

    public MemberChanges(ReplayContext context, RequestTable table) {
        this.context = context;
        this.table = table;
        causes.defaultReturnValue(Closure.NO_CAUSE);
    }

    /** Must follow each change of the table. */
    public void onChange(long requestId) {
        Category category = categorize(requestId);
        if (category != Category.NONE || categories.containsKey(requestId)) {
            changedIds.add(requestId);
            counts[categories.put(requestId, category.ordinal())]--;
            counts[category.ordinal()]++;
        }
    }

    /** Must follow each change of the table's emits. */
    public void onEmitChange(long emitId) {
        changedIds.add(emitId);
    }

    private Category categorize(long requestId) {
        Removal removal = table.findRemoval(requestId);

        boolean wasRemoved = context.earlier.isRemoved(requestId);
        if (removal == null && table.isDropped(requestId)) {
            return Category.UNCOUNTED;
        } else if (removal == null && (!wasRemoved || table.isRemoved(requestId))) {
            return Category.NONE;
        } else if (removal == null && table.mayBeLost(requestId)) {
            return context.job.setup().kind() == RepairKind.REVERT ? Category.DEFERRED : Category.NONE;
        } else if (removal == null) {
            return Category.RESTORED;
        } else if (removal.cause() == MemberBatch.MARKED) {
            return Category.MARKED;
        } else if (removal.pass() > 0 || (removal.cause() == MemberBatch.ABORTED && context.replays)) {
            return Category.STOPPED;
        } else if (wasRemoved || removal.cause() == MemberBatch.RETAINED) {
            return Category.UNCOUNTED;
        }
        return removal.cause() == MemberBatch.UNSENT ? Category.UNSENT : Category.TAINTED;
    }

    /** Returns the changes since the last call, withdrawals first. */
    public List<MemberBatch> drainBatches() {
        long[] ids = changedIds.toLongArray();
        changedIds = new LongOpenHashSet();
        Arrays.sort(ids);
        LongArrayList withdrawnIds = new LongArrayList();
        LongArrayList addedIds = new LongArrayList();
        LongArrayList addedCauses = new LongArrayList();
        for (long id : ids) {
            long cause = Ids.isEmitId(id) ? table.emits.findClosureCause(id) : findCause(id);
            long previous = causes.put(id, cause);
            if (cause != previous && previous != Closure.NO_CAUSE) {
                withdrawnIds.add(id);
            }
            if (cause != previous && cause != Closure.NO_CAUSE) {
                addedIds.add(id);
                addedCauses.add(cause);
            }
        }
        List<MemberBatch> batches = new ArrayList<>();
        for (int index = 0; index < withdrawnIds.size(); index += MemberBatch.MAX_SIZE) {
            batches.add(MemberBatch.createWithdrawal(copyBatch(withdrawnIds, index)));
        }
        for (int index = 0; index < addedIds.size(); index += MemberBatch.MAX_SIZE) {
            batches.add(new MemberBatch(copyBatch(addedIds, index), copyBatch(addedCauses, index)));
        }
        return batches;
    }

    private long findCause(long requestId) {
        Removal removal = table.findRemoval(requestId);
        if (removal != null) {
            return removal.cause();
        } else if (table.isDropped(requestId)) {
            return MemberBatch.DROPPED;
        }
        return switch (categorize(requestId)) {
            case RESTORED -> MemberBatch.RESTORED;
            case DEFERRED -> MemberBatch.RETAINED;
            default -> Closure.NO_CAUSE;
        };
    }

    private static long[] copyBatch(LongArrayList values, int fromIndex) {
        return Arrays.copyOfRange(
                values.elements(), fromIndex, Math.min(values.size(), fromIndex + MemberBatch.MAX_SIZE));
    }

    public long getMemberCount() {
        return getMarkedCount() + getStoppedCount() + getUnsentCount() + counts[Category.TAINTED.ordinal()];
    }

    public long getMarkedCount() {
        return counts[Category.MARKED.ordinal()];
    }

    public long getStoppedCount() {
        return counts[Category.STOPPED.ordinal()];
    }

    public long getUnsentCount() {
        return counts[Category.UNSENT.ordinal()];
    }

    public long getRestoredCount() {
        return counts[Category.RESTORED.ordinal()];
    }
}
