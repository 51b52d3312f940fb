package dev.untaint.core.resubmission;

import dev.untaint.core.history.Terms;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.OrderedWrite;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.StreamRecord;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The {@link FieldWrites} of one key, and the rule for a resubmitted request's write. Writes may be added in any order,
 * and twice. Not thread-safe.
 */
public final class KeyWrites {
    /** Beyond this, the oldest writes count as writes to every field. A deleted field stays, so a key has no bound. */
    public static final int MAX_FIELDS = 100_000;

    private final long keyTerm;

    /** One element for each kind, by the field's term. */
    private final Long2ObjectOpenHashMap<List<FieldWrites>> fields = new Long2ObjectOpenHashMap<>(4);

    public KeyWrites(String service, String key) {
        keyTerm = Terms.ofKey(service, key);
    }

    public List<FieldWrites> listFields() {
        return fields.values().stream().flatMap(List::stream).toList();
    }

    public int getFieldCount() {
        return fields.size();
    }

    public void addField(FieldWrites writes) {
        mergeField(writes);
        if (fields.size() > MAX_FIELDS) {
            evictOldestFields();
        }
    }

    private void mergeField(FieldWrites writes) {
        List<FieldWrites> kinds = fields.computeIfAbsent(writes.term(), _ -> new ArrayList<>(1));
        for (int index = 0; index < kinds.size(); index++) {
            if (kinds.get(index).kind().equals(writes.kind())) {
                kinds.set(index, kinds.get(index).merge(writes));
                return;
            }
        }
        kinds.add(writes);
    }

    private void evictOldestFields() {
        List<List<FieldWrites>> oldest = fields.values().stream()
                .filter(kinds -> kinds.getFirst().term() != FieldWrites.ANY_FIELD)
                .sorted(Comparator.comparingLong(KeyWrites::findLastMillis))
                .limit(MAX_FIELDS / 4)
                .toList();
        for (List<FieldWrites> kinds : oldest) {
            fields.remove(kinds.getFirst().term());
            kinds.forEach(writes -> mergeField(writes.withTerm(FieldWrites.ANY_FIELD)));
        }
    }

    private static long findLastMillis(List<FieldWrites> kinds) {
        long lastMillis = 0;
        for (FieldWrites writes : kinds) {
            lastMillis = Math.max(
                    lastMillis,
                    Math.max(writes.timeMillis(), writes.restoredMillis().value()));
        }
        return lastMillis;
    }

    /** Adds the writes of a step that is not undone. */
    public void addStep(StreamRecord.Step step, long position) {
        Rerun rerun = step.request().rerun();
        List<OrderedWrite> ordered = listOrderedWrites(step);
        for (Op op : step.ops()) {
            if (op instanceof Op.Write write) {
                long term = Terms.ofField(keyTerm, write.field());
                String kind = FieldWrites.getKind(write);
                addField(
                        rerun == null
                                ? FieldWrites.createLive(term, kind, position, step.timeMillis())
                                : FieldWrites.createRestored(
                                        term,
                                        kind,
                                        findOrigin(rerun, term),
                                        findOrderedPosition(ordered, term),
                                        position));
            }
        }
    }

    List<OrderedWrite> listOrderedWrites(StreamRecord.Step step) {
        Rerun rerun = step.request().rerun();
        return rerun == null
                ? List.of()
                : listOrderedWrites(
                        rerun, step.handler(), step.callPath(), step.details().stepIndex());
    }

    /** Returns the ordered writes that a step on this key had in the first run. */
    public List<OrderedWrite> listOrderedWrites(Rerun rerun, String handler, String callPath, int stepIndex) {
        if (rerun.orderedWrites().isEmpty()) {
            return List.of();
        }
        long stepSite = computeStepSite(rerun, handler, callPath, stepIndex);
        return rerun.orderedWrites().stream()
                .filter(write -> write.stepSite() == stepSite)
                .toList();
    }

    /** Identifies a step on this key within the tree of {@code rerun}. */
    public long computeStepSite(Rerun rerun, String handler, String callPath, int stepIndex) {
        return TreeWrites.computeStepSite(
                rerun.requestSite(), TreeWrites.computeCallDigest(keyTerm, handler, callPath), stepIndex);
    }

    /** Returns whether the write that preceded {@code ordered}, or a later one, has been restored. */
    public boolean hasPreviousWrite(OrderedWrite ordered) {
        return ordered.previousPosition() == 0
                || fields.getOrDefault(ordered.term(), List.of()).stream()
                        .anyMatch(last -> last.orderedPosition() >= ordered.previousPosition());
    }

    /** Returns whether {@code ordered} has been restored, and no later ordered write of its field and kind. */
    public boolean isLastRestoredWrite(OrderedWrite ordered) {
        return fields.getOrDefault(ordered.term(), List.of()).stream()
                .anyMatch(last -> last.orderedPosition() == ordered.position());
    }

    /**
     * Returns whether the field of {@code write} had a race in the first run, and no write among {@code ordered}. The
     * write may have moved from another step, so its order is unknown.
     */
    public boolean hasUnknownOrder(Rerun rerun, List<OrderedWrite> ordered, Op.Write write) {
        long term = Terms.ofField(keyTerm, write.field());
        return findOrderedPosition(ordered, term) == 0
                && rerun.orderedWrites().size() < TreeWrites.MAX_ORDERED_WRITES
                && (rerun.orderedWrites().stream()
                                .anyMatch(other -> other.term() == term && other.previousPosition() > 0)
                        || rerun.orderedReads().stream().anyMatch(read -> read.term() == term));
    }

    /** Returns whether {@code write} repeats one of {@code ordered} without {@link #hasPreviousWrite}. */
    public boolean lacksPreviousWrite(List<OrderedWrite> ordered, Op.Write write) {
        long term = Terms.ofField(keyTerm, write.field());
        return ordered.stream().anyMatch(own -> own.term() == term && !hasPreviousWrite(own));
    }

    /**
     * Returns whether {@code write} repeats one of {@code ordered} after a successor with which it does not commute.
     */
    public boolean isReordered(List<OrderedWrite> ordered, Op.Write write, ServiceTraits traits) {
        long position = findOrderedPosition(ordered, Terms.ofField(keyTerm, write.field()));
        return position > 0 && streamNonCommuting(write, traits).anyMatch(last -> last.orderedPosition() > position);
    }

    /** Returns 0 if none of {@code ordered} is a write to the field {@code term}. */
    private static long findOrderedPosition(List<OrderedWrite> ordered, long term) {
        return ordered.stream()
                .filter(write -> write.term() == term)
                .mapToLong(OrderedWrite::position)
                .findFirst()
                .orElse(0);
    }

    /** Returns whether a write follows the original of {@code rerun}, and does not commute with {@code write}. */
    public boolean hasConflict(Rerun rerun, List<OrderedWrite> ordered, Op.Write write, ServiceTraits traits) {
        WriteOrigin origin = findOrigin(rerun, Terms.ofField(keyTerm, write.field()));
        return streamPossibleConflicts(ordered, write, traits).anyMatch(last -> last.isAfter(origin));
    }

    /** {@code ordered} are the ordered writes of the step of {@code write}. */
    Stream<FieldWrites> streamPossibleConflicts(List<OrderedWrite> ordered, Op.Write write, ServiceTraits traits) {
        long position = findOrderedPosition(ordered, Terms.ofField(keyTerm, write.field()));
        return streamNonCommuting(write, traits).map(last -> last.omitStepsBefore(position));
    }

    /** All results have the term of the field of {@code write}. */
    Stream<FieldWrites> streamNonCommuting(Op.Write write, ServiceTraits traits) {
        long term = Terms.ofField(keyTerm, write.field());
        return Stream.concat(
                        fields.getOrDefault(term, List.of()).stream(),
                        fields.getOrDefault(FieldWrites.ANY_FIELD, List.of()).stream()
                                .map(evicted -> evicted.withTerm(term)))
                .filter(last -> !(traits.isCommutative(write) && last.kind().equals(FieldWrites.getKind(write))));
    }

    private WriteOrigin findOrigin(Rerun rerun, long term) {
        Rerun.PriorPosition prior = rerun.findPosition(term);
        return WriteOrigin.create(rerun, term, prior != null ? prior : rerun.findPosition(keyTerm));
    }
}
