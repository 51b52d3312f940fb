package dev.untaint.oracle.replay;

import dev.untaint.oracle.Op;
import dev.untaint.oracle.Value;
import java.util.ArrayList;
import java.util.List;

/** One operation of a step, without its result. */
public sealed interface Action {
    /** An operation on one named field. */
    sealed interface FieldAction extends Action {
        String field();
    }

    sealed interface Write extends FieldAction {}

    record Get(String field) implements FieldAction {}

    record GetAll() implements Action {}

    record AtLeast(String field, long threshold) implements FieldAction {}

    /**
     * The updates of a field that a failed step has discarded, and its reads of their results. A later {@link GetAll}
     * of the step does not observe the field.
     */
    record DerivedRead(String field, List<FieldAction> actions) implements FieldAction {
        public static DerivedRead fromOp(Op.DerivedRead read) {
            String field = read.field();
            List<FieldAction> actions = new ArrayList<>();
            for (Op.DiscardedUpdate update : read.updates()) {
                String operation = update.operation();
                actions.add(
                        operation == null
                                ? new Add(field, ((Value.Int) update.argument()).number())
                                : new Apply(field, operation, update.argument()));
                update.checks().forEach(check -> actions.add(new AtLeast(field, check.threshold())));
                if (update.readValue() != null) {
                    actions.add(new Get(field));
                }
            }
            return new DerivedRead(field, actions);
        }
    }

    /** A delete sets {@link Value#ABSENT}. */
    record Put(String field, Value value) implements Write {}

    record Add(String field, long delta) implements Write {}

    record Apply(String field, String operation, Value argument) implements Write {}

    record Send(long childId, Target target, Value.Bytes input, long delayMillis) implements Action {}

    record Emit(long effectId, String type, Value.Bytes payload, long delayMillis) implements Action {}

    /** Returns whether it is a write, a send or an emit. */
    default boolean isOutput() {
        return this instanceof Write || this instanceof Send || this instanceof Emit;
    }
}
