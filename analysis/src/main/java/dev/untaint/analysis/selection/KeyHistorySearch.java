package dev.untaint.analysis.selection;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.Index;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.StoredRecord;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Terms;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the steps and compensations of a key, newest first. A {@code get_all} reads every field. A compensation has the
 * time of its repair's cutover. If an earlier release saved the closure, it has the time at which it was appended.
 *
 * @param field null for all fields
 * @param fromMillis inclusive
 * @param toMillis inclusive
 */
public record KeyHistorySearch(
        String service, String key, @Nullable String field, boolean writesOnly, long fromMillis, long toMillis) {
    /**
     * Offers each match before {@code toOffset} to {@code page}, until that refuses one.
     *
     * @param isTimedOut is asked after each record
     * @return the {@code toOffset} of the next page, or empty at the end
     */
    public OptionalLong searchPage(
            GroupHistory source, long toOffset, Predicate<StoredRecord> page, BooleanSupplier isTimedOut) {
        History history = source.getHistory();
        long laterOffset = toMillis == Long.MAX_VALUE
                ? Long.MAX_VALUE
                : history.findFirstOffset(toMillis + History.TIME_RESOLUTION_MILLIS);
        OptionalLong[] nextOffset = {OptionalLong.empty()};
        source.visitBackward(listTerms(), writesOnly, history.findFirstOffset(fromMillis), toOffset, stored -> {
            if (source.getShard(stored).service().equals(service)
                    && matches(source, stored, laterOffset)
                    && !page.test(stored)) {
                nextOffset[0] = OptionalLong.of(stored.offset() + 1);
            } else if (isTimedOut.getAsBoolean()) {
                nextOffset[0] = OptionalLong.of(stored.offset());
            }
            return nextOffset[0].isEmpty();
        });
        return nextOffset[0];
    }

    private Map<Index, Long> listTerms() {
        long keyTerm = Terms.ofKey(service, key);
        if (field == null) {
            return Map.of(Index.KEY, keyTerm);
        }
        long fieldTerm = Terms.ofField(service, key, field);
        return writesOnly ? Map.of(Index.FIELD, fieldTerm) : Map.of(Index.FIELD, fieldTerm, Index.KEY_SCAN, keyTerm);
    }

    private boolean matches(GroupHistory source, StoredRecord stored, long laterOffset) {
        return switch (stored.record()) {
            case StreamRecord.Step step ->
                step.key().equals(key)
                        && step.timeMillis() >= fromMillis
                        && step.timeMillis() <= toMillis
                        && ((field == null && !writesOnly)
                                || step.ops().stream().anyMatch(this::matchesOp));
            case StreamRecord.Compensated compensated ->
                compensated.key().equals(key)
                        && isInRange(source.findCutoverMillis(compensated.epoch()), stored.offset() < laterOffset)
                        && compensated.changes().stream().anyMatch(change -> matchesField(change.field()));
            default -> false;
        };
    }

    private boolean isInRange(long cutoverMillis, boolean isAppendedInRange) {
        return cutoverMillis == 0 ? isAppendedInRange : cutoverMillis >= fromMillis && cutoverMillis <= toMillis;
    }

    private boolean matchesOp(Op op) {
        return (!writesOnly || op instanceof Op.Write)
                && (op instanceof Op.GetAll || (op instanceof Op.FieldOp access && matchesField(access.field())));
    }

    private boolean matchesField(String name) {
        return field == null || field.equals(name);
    }
}
