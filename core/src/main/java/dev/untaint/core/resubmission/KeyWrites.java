package dev.untaint.core.resubmission;

import dev.untaint.core.history.Terms;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.WithheldKind;
import dev.untaint.core.resubmission.FieldWrites.Moment;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The {@link FieldWrites} of one key, and the rule for a resubmitted request's set or delete. Writes may be added in
 * any order, and twice. Not thread-safe.
 */
public final class KeyWrites {
    private final long keyTerm;
    private final Map<String, FieldWrites> fields = new LinkedHashMap<>(4);

    public KeyWrites(String service, String key) {
        keyTerm = Terms.ofKey(service, key);
    }

    public List<FieldWrites> listFields() {
        return List.copyOf(fields.values());
    }

    public int getFieldCount() {
        return fields.size();
    }

    public void addField(FieldWrites writes) {
        fields.merge(writes.field(), writes, FieldWrites::merge);
    }

    /** Adds the writes of a step that is not undone. */
    public void addStep(StreamRecord.Step step, long position) {
        Rerun rerun = step.request().rerun();
        for (Op op : step.ops()) {
            if (op instanceof Op.Write write) {
                // One millisecond earlier, so that a resubmitted request's own writes are not later than itself.
                Moment moment = rerun == null
                        ? new Moment(position, step.timeMillis())
                        : new Moment(findPosition(rerun, write.field()), rerun.originalMillis() - 1);
                addField(new FieldWrites(
                        write.field(),
                        write instanceof Op.Put ? moment : Moment.NEVER,
                        moment,
                        rerun == null ? moment : Moment.NEVER));
            }
        }
    }

    /** Returns null if a call of {@code rerun} may set {@code field}. {@code observed} if the call has read it. */
    public @Nullable WithheldKind classifyPut(Rerun rerun, String field, boolean observed) {
        return classifyPut(new Moment(findPosition(rerun, field), rerun.originalMillis()), field, observed);
    }

    /**
     * A blind write that a later set has replaced is dropped, which gives the state that running the request at its
     * original time would have given (the Thomas write rule). Dropping any other write would lose an update.
     */
    @Nullable WithheldKind classifyPut(Moment original, String field, boolean observed) {
        FieldWrites last = fields.get(field);
        if (last == null) {
            return null;
        }
        if (!observed && last.put().isAfter(original)) {
            return WithheldKind.SUPERSEDED_WRITE;
        }
        return (observed ? last.liveWrite() : last.write()).isAfter(original) ? WithheldKind.CONFLICTING_WRITE : null;
    }

    private long findPosition(Rerun rerun, String field) {
        return rerun.findPosition(Terms.ofField(keyTerm, field));
    }
}
