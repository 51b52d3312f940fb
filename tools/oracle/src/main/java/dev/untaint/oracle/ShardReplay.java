package dev.untaint.oracle;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Folds every field of one shard in the history of each epoch. "History e" leaves out the closures of repairs 1 to e,
 * and a step of epoch e really ran on it. The fold checks the recorded observations and rule 3, and yields the expected
 * changes and final values. Different fields may be folded on different threads.
 */
final class ShardReplay {
    private final ShardHistory shard;
    private final Members members;
    private final OperationEvaluator evaluator;
    private final Violations violations;
    private final int lastEpoch;
    private final Value[] finalValues;
    private final boolean[] writtenByMember;
    private final @Nullable Change[][] changesByRepair;

    record Change(Value before, Value after) {}

    ShardReplay(ShardHistory shard, Members members, OperationEvaluator evaluator, Violations violations) {
        this.shard = shard;
        this.members = members;
        this.evaluator = evaluator;
        this.violations = violations;
        lastEpoch = members.getRepairCount();
        finalValues = new Value[shard.getFieldCount()];
        writtenByMember = new boolean[shard.getFieldCount()];
        changesByRepair = new Change[lastEpoch][shard.getFieldCount()];
    }

    ShardHistory getHistory() {
        return shard;
    }

    Value getFinalValue(int field) {
        return finalValues[field];
    }

    boolean isWrittenByMember(int field) {
        return writtenByMember[field];
    }

    /** Returns the expected changes of a repair, indexed by field. */
    @Nullable Change[] getChanges(int epoch) {
        return changesByRepair[epoch - 1];
    }

    void findMemberWrite(int field) {
        for (int op = shard.getFirstOp(field); op != Chains.END && !writtenByMember[field]; op = shard.getNextOp(op)) {
            writtenByMember[field] = shard.getKind(op).isWrite() && shard.getMember(shard.getStep(op)) != Members.NONE;
        }
    }

    void foldField(int field) {
        findMemberWrite(field);
        new Fold(field).run();
    }

    private final class Fold {
        private final int field;
        private final Value[] values = new Value[lastEpoch + 1];
        /** Whether the field has lost an operation in history e, so that every observation counts as different. */
        private final boolean[] opaque = new boolean[lastEpoch + 1];

        private int epoch;
        private int firstRemovalEpoch = Members.NEVER;
        private long lastWritePosition;
        /** The position of the last write of a step that no repair removed. */
        private long lastSurvivingPosition;

        Fold(int field) {
            this.field = field;
            Arrays.fill(values, Value.ABSENT);
        }

        void run() {
            FieldCursor cursor = new FieldCursor(shard, field, writtenByMember[field]);
            for (int op = cursor.advance(); op != Chains.END; op = cursor.advance()) {
                int step = shard.getStep(op);
                int removalEpoch = members.getRemovalEpoch(shard.getMember(step));
                advanceEpoch(shard.getStepEpoch(step));
                if (shard.getKind(op).isObservation()) {
                    checkRecordedObservation(op);
                    checkSurvivingObservation(op, removalEpoch);
                }
                if (shard.getKind(op).isWrite()) {
                    applyWrite(op, removalEpoch);
                }
            }
            advanceEpoch(lastEpoch);
            finalValues[field] = values[lastEpoch];
        }

        private void advanceEpoch(int target) {
            for (; epoch < target; epoch++) {
                if (!values[epoch].equals(values[epoch + 1])) {
                    changesByRepair[epoch][field] = new Change(values[epoch], values[epoch + 1]);
                }
            }
        }

        private void checkRecordedObservation(int op) {
            Value value = values[epoch];
            long argument = shard.getArgument(op);
            boolean isConsistent = switch (shard.getKind(op)) {
                case GET -> isPossibleVersion(argument, shard.getPosition(shard.getStep(op)));
                case DERIVED_READ ->
                    isPossibleVersion(shard.getDerivedRead(op).version(), shard.getPosition(shard.getStep(op)))
                            && DerivedReads.matchesRecord(shard, op, value, evaluator);
                case AT_LEAST_TRUE -> Arithmetic.isAtLeast(value, argument);
                case AT_LEAST_FALSE -> !Arithmetic.isAtLeast(value, argument);
                case ADD -> Arithmetic.computeSum(value, argument) != null;
                case GET_ALL, SET_INTEGER, SET_OTHER, APPLY -> true;
            };
            if (!isConsistent) {
                String state = value + ", last written at position " + lastWritePosition;
                violations.add(Check.HISTORY, describeOp(op) + " contradicts the value " + state);
            }
        }

        /** A compensation, which is not in the history, sets a version after its activation. */
        private boolean isPossibleVersion(long version, long position) {
            boolean readsOwnWrite = lastWritePosition == position;
            boolean isUnversioned = version == 0 && values[epoch].equals(Value.ABSENT);
            if (version == Op.Get.UNKNOWN_VERSION || readsOwnWrite || isUnversioned) {
                return true;
            }
            long maxVersion = firstRemovalEpoch <= epoch ? position : lastWritePosition;
            return lastSurvivingPosition <= version && version <= maxVersion;
        }

        private void checkSurvivingObservation(int op, int removalEpoch) {
            for (int later = epoch + 1; later <= lastEpoch && later < removalEpoch; later++) {
                if ((opaque[later] && !shard.isReconciler(shard.getStep(op)))
                        || isObservedDifferently(op, values[later - 1], values[later])) {
                    String clean = opaque[later] ? "the result of different operations" : values[later].toString();
                    violations.add(
                            Check.CLOSED_UNDER_OBSERVATION,
                            "repair " + later + " omits " + describeOp(op) + ", which saw " + values[later - 1]
                                    + " but would see " + clean);
                }
            }
        }

        private boolean isObservedDifferently(int op, Value before, Value after) {
            long argument = shard.getArgument(op);
            return switch (shard.getKind(op)) {
                case AT_LEAST_TRUE, AT_LEAST_FALSE ->
                    Arithmetic.isAtLeast(before, argument) != Arithmetic.isAtLeast(after, argument);
                case ADD -> Arithmetic.computeSum(after, argument) == null;
                case DERIVED_READ -> !before.equals(after) && !DerivedReads.matchesRecord(shard, op, after, evaluator);
                default -> !before.equals(after);
            };
        }

        private void applyWrite(int op, int removalEpoch) {
            OpKind kind = shard.getKind(op);
            lastWritePosition = shard.getPosition(shard.getStep(op));
            firstRemovalEpoch = Math.min(firstRemovalEpoch, removalEpoch);
            if (removalEpoch == Members.NEVER) {
                lastSurvivingPosition = lastWritePosition;
            }
            if (kind == OpKind.APPLY && removalEpoch <= lastEpoch) {
                opaque[removalEpoch] = true;
            }

            for (int history = Math.min(lastEpoch, removalEpoch - 1); history >= epoch; history--) {
                if (kind.isOverwrite()) {
                    opaque[history] = false;
                }
                Value result = shard.execute(op, values[history], evaluator);
                if (result != null) {
                    values[history] = result;
                }
            }
            if (kind == OpKind.APPLY
                    && epoch < removalEpoch
                    && !values[epoch].equals(shard.getApplication(op).result())) {
                String recorded =
                        " recorded the result " + shard.getApplication(op).result();
                violations.add(Check.HISTORY, describeOp(op) + recorded + ", expected " + values[epoch]);
            }
        }

        private String describeOp(int op) {
            return shard.getKind(op) + "(" + shard.getArgument(op) + ") on " + shard.describeField(field) + " by "
                    + shard.describeStep(shard.getStep(op));
        }
    }
}
