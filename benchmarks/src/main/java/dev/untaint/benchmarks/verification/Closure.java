package dev.untaint.benchmarks.verification;

import dev.untaint.client.AdminClient;
import dev.untaint.oracle.Repair;
import dev.untaint.oracle.RequestIds;
import dev.untaint.oracle.Selector;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** The members of a repair, as its report lists them. Immutable. */
public final class Closure {
    private final long[] sortedMembers;
    private final long[] marked;

    private Closure(long[] members, long[] marked) {
        Arrays.parallelSort(members);
        this.sortedMembers = members;
        this.marked = marked;
    }

    public static Closure read(AdminClient admin, String repairId) throws InterruptedException {
        var members = new LongArrayList();
        var marked = new LongArrayList();
        admin.forEachLine(AdminClient.getRepairPath(repairId) + "/requests", line -> {
            long requestId = RequestIds.parse(line.required("request_id").stringValue());
            members.add(requestId);
            if (line.required("marked").booleanValue()) {
                marked.add(requestId);
            }
        });
        return new Closure(members.toLongArray(), marked.toLongArray());
    }

    public boolean contains(long requestId) {
        return Arrays.binarySearch(sortedMembers, requestId) >= 0;
    }

    int getMarkedCount() {
        return marked.length;
    }

    Repair toRepair(String principal) {
        return new Repair(Selector.ofPrincipal(principal, Long.MIN_VALUE, Long.MAX_VALUE), sortedMembers, marked);
    }
}
