package dev.untaint.oracle.replay;

import dev.untaint.oracle.Value;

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

    /** A delete sets {@link Value#ABSENT}. */
    record Put(String field, Value value) implements Write {}

    record Add(String field, long delta) implements Write {}

    record Apply(String field, String operation, Value argument) implements Write {}

    record Send(long childId, Target target, Value.Bytes input, long delayMillis) implements Action {}

    record Emit(long effectId, String type, Value.Bytes payload, long delayMillis) implements Action {}
}
