package dev.untaint.benchmarks.verification;

import dev.untaint.oracle.Repair;
import dev.untaint.oracle.RequestIds;
import dev.untaint.oracle.Selector;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** The members of a repair, as its report lists them. Immutable. */
public final class Closure {
    private final long[] sortedMembers;
    private final long[] marked;

    private Closure(long[] members, long[] marked) {
        Arrays.parallelSort(members);
        this.sortedMembers = members;
        this.marked = marked;
    }

    static Closure parse(List<CompressedList> lists) {
        var members = new LongArrayList();
        var marked = new LongArrayList();
        lists.forEach(list -> list.forEachBlock(lines -> {
            LongArrayList blockMembers = parseIds(lines.stream());
            LongArrayList blockMarked = parseIds(
                    lines.stream().filter(line -> line.required("marked").booleanValue()));
            synchronized (members) {
                members.addAll(blockMembers);
                marked.addAll(blockMarked);
            }
        }));
        return new Closure(members.toLongArray(), marked.toLongArray());
    }

    private static LongArrayList parseIds(Stream<JsonNode> lines) {
        return LongArrayList.toList(lines.mapToLong(
                line -> RequestIds.parse(line.required("request_id").stringValue())));
    }

    byte[] encode() {
        return IdLists.encode(List.of(sortedMembers, marked));
    }

    static Closure decode(byte[] encoded) {
        List<long[]> lists = IdLists.decode(encoded);
        return new Closure(lists.getFirst(), lists.getLast());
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
