package dev.untaint.core.resubmission;

import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.Value;
import dev.untaint.core.resubmission.PlanEntry.AccessKind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/** Turns the records of one key, in position order, into sequences of {@link PlanEntry.Access accesses}. */
final class KeyAccesses {
    /** {@code requestId} is {@link Ids#NONE} for a request that survives. */
    private record FieldAccess(long requestId, Op.FieldOp op) {}

    /** Unless the step is {@code ordered} anyway, its {@code checks} decide that. */
    private record KeyStep(long requestId, boolean ordered, List<Op.AtLeast> checks) {}

    private static final class Field {
        final List<FieldAccess> accesses = new ArrayList<>();
        final Set<String> updateKinds = new HashSet<>();

        /** The values that the field has had, and how far the undone adds can move one. Doubles cannot overflow. */
        double minValue = Double.POSITIVE_INFINITY;

        double maxValue = Double.NEGATIVE_INFINITY;
        double maxDecrease;
        double maxIncrease;
        boolean unbounded;

        void addValue(Value value) {
            long number = value instanceof Value.Int integer ? integer.value() : 0;
            unbounded |= value instanceof Value.Bytes;
            minValue = Math.min(minValue, (double) number);
            maxValue = Math.max(maxValue, (double) number);
        }

        /** Returns whether {@code check} has its result after any subset of the undone writes. */
        boolean hasConstantResult(Op.AtLeast check) {
            double threshold = (double) check.threshold();
            return !unbounded
                    && (check.result() ? minValue - maxDecrease > threshold : maxValue + maxIncrease < threshold);
        }
    }

    private final ServiceTraits traits;
    private final Map<String, Field> fields = new LinkedHashMap<>();
    private final List<KeyStep> steps = new ArrayList<>();

    /** Each get_all reads, and each write updates, the key as a whole. */
    private final List<PlanEntry.Access> scanAccesses = new ArrayList<>();

    KeyAccesses(ServiceTraits traits) {
        this.traits = traits;
    }

    /**
     * Adds a step of an undone request. A command handler may write where its original only read, so only its steps
     * that are known to commute are left unordered.
     */
    void addUndoneStep(StreamRecord.Step step, boolean startsTree) {
        long requestId = step.request().id();
        List<Op.AtLeast> checks = new ArrayList<>(0);
        boolean ordered = startsTree;
        for (Op op : step.ops()) {
            if (op instanceof Op.Write write) {
                addUndoneWrite(requestId, write);
                ordered |= !traits.isCommutative(write);
            } else if (op instanceof Op.AtLeast check) {
                getField(check.field()).accesses.add(new FieldAccess(requestId, check));
                checks.add(check);
            } else if (op instanceof Op.FieldOp read) {
                getField(read.field()).accesses.add(new FieldAccess(requestId, read));
                ordered = true;
            } else if (op instanceof Op.GetAll) {
                scanAccesses.add(new PlanEntry.Access(requestId, AccessKind.READ));
                ordered = true;
            }
        }
        boolean query = traits.queryHandlers().contains(step.handler());
        steps.add(new KeyStep(requestId, ordered && !query, query ? List.of() : checks));
    }

    /** Adds the writes of an undone step whose reads are of no interest. */
    void addUndoneWrites(StreamRecord.Step step) {
        for (Op op : step.ops()) {
            if (op instanceof Op.Write write) {
                addUndoneWrite(step.request().id(), write);
            }
        }
    }

    private void addUndoneWrite(long requestId, Op.Write write) {
        Field field = getField(write.field());
        field.accesses.add(new FieldAccess(requestId, removeValues(write)));
        if (write instanceof Op.Add add) {
            field.maxIncrease += Math.max(0, (double) add.delta());
            field.maxDecrease -= Math.min(0, (double) add.delta());
        } else {
            field.unbounded = true;
        }
        if (!(write instanceof Op.Put)) {
            field.updateKinds.add(FieldWrites.getKind(write));
        }
        addChange(write.field(), write.before(), write.after());
        scanAccesses.add(new PlanEntry.Access(requestId, AccessKind.COMMUTATIVE_UPDATE));
    }

    /** Adds a record that is not part of the plan. It matters only for the fields that undone steps have accessed. */
    void addOtherRecord(StreamRecord record, LongPredicate isUndone) {
        if (record instanceof StreamRecord.Compensated compensated) {
            compensated.changes().forEach(change -> addChange(change.field(), change.before(), change.after()));
        } else if (record instanceof StreamRecord.Step step) {
            for (Op op : step.ops()) {
                if (op instanceof Op.Write write) {
                    addChange(write.field(), write.before(), write.after());
                }
                if (op instanceof Op.Put put
                        && fields.containsKey(put.field())
                        && !isUndone.test(step.request().id())) {
                    addSurvivingPut(put);
                }
            }
        }
    }

    private void addSurvivingPut(Op.Put put) {
        List<FieldAccess> accesses = getField(put.field()).accesses;
        if (!accesses.isEmpty() && accesses.getLast().requestId != Ids.NONE) {
            accesses.add(new FieldAccess(Ids.NONE, removeValues(put)));
        }
    }

    /** A value may take 1 MiB. */
    private static Op.Write removeValues(Op.Write write) {
        return switch (write) {
            case Op.Add add -> add;
            case Op.Put _ -> new Op.Put("", Value.ABSENT, Value.ABSENT);
            case Op.Apply apply -> new Op.Apply("", Value.ABSENT, apply.operation(), Value.ABSENT, Value.ABSENT);
        };
    }

    private void addChange(String name, Value before, Value after) {
        Field field = fields.get(name);
        if (field != null) {
            field.addValue(before);
            field.addValue(after);
        }
    }

    private Field getField(String name) {
        return fields.computeIfAbsent(name, _ -> new Field());
    }

    void appendEntries(List<PlanEntry> entries) {
        fields.values().forEach(field -> appendSequence(entries, false, listAccesses(field)));
        appendSequence(entries, false, scanAccesses);
        appendSequence(entries, true, steps.stream().map(this::classifyStep).toList());
        fields.values().forEach(field -> appendCheckAccesses(entries, field));
    }

    private static void appendCheckAccesses(List<PlanEntry> entries, Field field) {
        List<PlanEntry.Access> accesses = new ArrayList<>();
        for (FieldAccess access : field.accesses) {
            if (access.op instanceof Op.AtLeast check && field.hasConstantResult(check)) {
                accesses.add(new PlanEntry.Access(access.requestId, AccessKind.READ));
            } else if (access.op instanceof Op.Add add && add.delta() > 0) {
                accesses.add(new PlanEntry.Access(access.requestId, AccessKind.COMMUTATIVE_UPDATE));
            }
        }
        if (ordersRequests(accesses)) {
            entries.add(new PlanEntry.CheckAccess(Ids.NONE, AccessKind.PUT));
            accesses.forEach(access -> entries.add(new PlanEntry.CheckAccess(access.requestId(), access.kind())));
        }
    }

    /** Appends each sequence in which a read follows a write that {@code isEarlierMember}, between those two. */
    void appendEarlierEntries(List<PlanEntry> entries, LongPredicate isEarlierMember) {
        for (List<PlanEntry.Access> accesses : Stream.concat(
                        fields.values().stream().map(this::listAccesses), Stream.of(scanAccesses))
                .toList()) {
            List<PlanEntry.Access> trimmed = accesses.stream()
                    .dropWhile(access -> access.kind() == AccessKind.READ || !isEarlierMember.test(access.requestId()))
                    .toList()
                    .reversed()
                    .stream()
                    .dropWhile(access -> access.kind() != AccessKind.READ)
                    .toList()
                    .reversed();
            if (!trimmed.isEmpty()) {
                entries.add(new PlanEntry.EarlierAccess(Ids.NONE, AccessKind.PUT));
                trimmed.forEach(access -> entries.add(new PlanEntry.EarlierAccess(access.requestId(), access.kind())));
            }
        }
    }

    private List<PlanEntry.Access> listAccesses(Field field) {
        return field.accesses.stream()
                .filter(access -> !(access.op instanceof Op.AtLeast check && field.hasConstantResult(check)))
                .map(access -> new PlanEntry.Access(access.requestId, classifyOp(field, access.op)))
                .toList();
    }

    private AccessKind classifyOp(Field field, Op.FieldOp op) {
        return switch (op) {
            case Op.Get _, Op.AtLeast _, Op.DerivedRead _ -> AccessKind.READ;
            case Op.Put _ -> AccessKind.PUT;
            case Op.Write write ->
                field.updateKinds.size() == 1 && traits.isCommutative(write)
                        ? AccessKind.COMMUTATIVE_UPDATE
                        : AccessKind.UPDATE;
        };
    }

    private PlanEntry.Access classifyStep(KeyStep step) {
        boolean commutes = !step.ordered
                && step.checks.stream()
                        .allMatch(check -> getField(check.field()).hasConstantResult(check));
        return new PlanEntry.Access(step.requestId, commutes ? AccessKind.COMMUTATIVE_UPDATE : AccessKind.UPDATE);
    }

    /** Omits a sequence that orders nothing. */
    private static void appendSequence(List<PlanEntry> entries, boolean wholeKey, List<PlanEntry.Access> accesses) {
        if (ordersRequests(accesses)) {
            entries.add(new PlanEntry.SequenceStart(wholeKey));
            entries.addAll(accesses);
        }
    }

    private static boolean ordersRequests(List<PlanEntry.Access> accesses) {
        return accesses.stream()
                        .anyMatch(access ->
                                access.requestId() != accesses.getFirst().requestId())
                && !accesses.stream()
                        .allMatch(access ->
                                access.kind().commutesWith(accesses.getFirst().kind()));
    }
}
