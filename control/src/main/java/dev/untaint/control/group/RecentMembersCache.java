package dev.untaint.control.group;

import dev.untaint.model.id.Ids;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.protocol.message.StreamMessage.RecentMembers;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.Supplier;

/**
 * Selects the newest members of the last committed repair, once for all shards. With them, a shard releases the held
 * commands without a round trip to its group. It runs on the owner thread, and lasts for one term.
 */
final class RecentMembersCache implements Supplier<RecentMembers> {
    /** Longer than a fence and a command together, unless something has failed. */
    private static final long WINDOW_MILLIS = 2_000;
    /** Beyond this many members, the window shrinks. Each shard is sent about 4 bytes per member. */
    private static final int MAX_MEMBERS = 2_048;

    private final GroupTerm term;
    private RecentMembers members = new RecentMembers(0, Long.MAX_VALUE, new long[0]);

    RecentMembersCache(GroupTerm term) {
        this.term = term;
    }

    @Override
    public RecentMembers get() {
        for (Closure closure : term.state.getSavedClosures()) {
            if (closure.epoch() == term.state.getEpoch() && closure.epoch() > members.epoch()) {
                members = selectMembers(closure, term.node.getClusterMillisOrUnknown() - WINDOW_MILLIS, MAX_MEMBERS);
            }
        }
        return members;
    }

    /** Returns the longest window that starts at {@code minMillis} or later and has at most {@code maxCount} ids. */
    static RecentMembers selectMembers(Closure closure, long minMillis, int maxCount) {
        long fromMillis = Math.max(minMillis, closure.selector().getEndMillis() + 1);
        LongArrayList ids = new LongArrayList();
        for (MemberBatch batch : closure.batches()) {
            for (int index = batch.size() - 1;
                    index >= 0 && Ids.getTimeMillis(batch.getId(index)) >= fromMillis;
                    index--) {
                if (batch.getCause(index) != MemberBatch.RESTORED && !Ids.isEmitId(batch.getId(index))) {
                    ids.add(batch.getId(index));
                }
            }
        }
        long[] sortedIds = ids.toLongArray();
        Arrays.sort(sortedIds);
        int start = 0;
        if (sortedIds.length > maxCount) {
            fromMillis = Ids.getTimeMillis(sortedIds[sortedIds.length - maxCount - 1]) + 1;
            while (start < sortedIds.length && Ids.getTimeMillis(sortedIds[start]) < fromMillis) {
                start++;
            }
        }
        return new RecentMembers(
                closure.epoch(),
                fromMillis,
                Arrays.copyOfRange(sortedIds, start, sortedIds.length),
                closure.isReplay());
    }
}
