package dev.untaint.core.resubmission;

import dev.untaint.core.history.Terms;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.StreamRecord;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The {@link FieldWrites} of one key, and the rule for a resubmitted request's write. Writes may be added in any order,
 * and twice. Not thread-safe.
 */
public final class KeyWrites {
    private final long keyTerm;

    /** By field and kind. */
    private final Map<String, Map<String, FieldWrites>> fields = new LinkedHashMap<>(4);

    public KeyWrites(String service, String key) {
        keyTerm = Terms.ofKey(service, key);
    }

    public List<FieldWrites> listFields() {
        return fields.values().stream()
                .flatMap(kinds -> kinds.values().stream())
                .toList();
    }

    public int getFieldCount() {
        return fields.size();
    }

    public void addField(FieldWrites writes) {
        fields.computeIfAbsent(writes.field(), _ -> new TreeMap<>()).merge(writes.kind(), writes, FieldWrites::merge);
    }

    /** Adds the writes of a step that is not undone. */
    public void addStep(StreamRecord.Step step, long stepPosition) {
        Rerun rerun = step.request().rerun();
        // One millisecond earlier, so that a resubmitted request's own writes are not later than itself.
        long timeMillis = rerun == null ? step.timeMillis() : rerun.originalMillis() - 1;
        for (Op op : step.ops()) {
            if (op instanceof Op.Write write) {
                long position = rerun == null ? stepPosition : findPosition(rerun, write.field());
                long lastPosition = rerun == null
                        ? position
                        : Math.max(position, rerun.findLastPosition(Terms.ofField(keyTerm, write.field())));
                addField(new FieldWrites(
                        write.field(),
                        FieldWrites.getKind(write),
                        position,
                        timeMillis,
                        position == 0 ? timeMillis : 0,
                        lastPosition,
                        position));
            }
        }
    }

    /** Returns whether a write follows the original of {@code rerun}, and does not commute with {@code write}. */
    public boolean hasConflict(Rerun rerun, Op.Write write, ServiceTraits traits) {
        long position = findPosition(rerun, write.field());
        return streamNonCommuting(write, traits).anyMatch(last -> last.isAfter(position, rerun.originalMillis()));
    }

    Stream<FieldWrites> streamNonCommuting(Op.Write write, ServiceTraits traits) {
        return fields.getOrDefault(write.field(), Map.of()).values().stream()
                .filter(last -> !(traits.isCommutative(write) && last.kind().equals(FieldWrites.getKind(write))));
    }

    private long findPosition(Rerun rerun, String field) {
        long position = rerun.findPosition(Terms.ofField(keyTerm, field));
        return position > 0 ? position : rerun.findPosition(keyTerm);
    }
}
