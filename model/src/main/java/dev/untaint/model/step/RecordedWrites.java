package dev.untaint.model.step;

import dev.untaint.model.record.Op;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Pairs a repeated step's nth write of a field with its record's nth. Not thread-safe. */
final class RecordedWrites {
    private final Map<String, List<Op.Write>> writesByField = new HashMap<>();
    private final Map<String, Integer> repeatedCounts = new HashMap<>();
    private int countedOpCount;

    RecordedWrites(List<Op> recordedOps) {
        for (Op op : recordedOps) {
            if (op instanceof Op.Write write) {
                writesByField
                        .computeIfAbsent(write.field(), _ -> new ArrayList<>(1))
                        .add(write);
            }
        }
    }

    /** See {@link KeyView#findRecordedWrite}. {@code previousOps} may only grow between two calls. */
    Op.@Nullable Write findNext(String field, List<Op> previousOps) {
        for (; countedOpCount < previousOps.size(); countedOpCount++) {
            if (previousOps.get(countedOpCount) instanceof Op.Write write) {
                repeatedCounts.merge(write.field(), 1, Integer::sum);
            }
        }
        List<Op.Write> writes = writesByField.getOrDefault(field, List.of());
        int index = repeatedCounts.getOrDefault(field, 0);
        return index < writes.size() ? writes.get(index) : null;
    }
}
