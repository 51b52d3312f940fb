package dev.untaint.simulator.workload;

import dev.untaint.model.record.Value;
import java.util.List;

/**
 * One instruction of a {@link Program}. A call has a register, to which each read adds its result. A callee or a child
 * starts with that value, a call returns it, and the caller's becomes the sum of the replies.
 */
public sealed interface Instruction {
    /** An instruction that reads or writes the fields of the program's key. */
    sealed interface FieldAccess extends Instruction {}

    record Get(String field) implements FieldAccess {}

    record GetAll() implements FieldAccess {}

    /** With {@code stopsIfFalse}, a false result ends the call successfully. */
    record AtLeast(String field, long threshold, boolean stopsIfFalse) implements FieldAccess {}

    /** Sets a field, or deletes it if {@code value} is absent. */
    record Put(String field, Value value) implements FieldAccess {}

    record Add(String field, long delta) implements FieldAccess {}

    record Apply(String field, ServiceOperation operation, long argument) implements FieldAccess {}

    record Send(Program child, long delayMillis) implements Instruction {}

    record Emit(EffectType type, long delayMillis, String payload) implements Instruction {
        public Emit(EffectType type, long delayMillis) {
            this(type, delayMillis, "");
        }
    }

    /** Runs {@code callees} in parallel. Unless it {@code ignoresFailures}, a failure fails the caller too. */
    record Call(List<Program> callees, boolean ignoresFailures) implements Instruction {}

    record Sleep(long millis) implements Instruction {}

    /**
     * Computes for up to {@code maxMicros}, without ending the step or releasing the key's lock. Each execution draws
     * its own duration, because a child request whose first step always times out is redelivered for ever.
     */
    record Compute(long maxMicros) implements Instruction {}

    record Fail() implements Instruction {}

    record Return() implements Instruction {}

    record Load(long number) implements Instruction {}

    /** Replaces the register with its remainder. */
    record Reduce(long modulus) implements Instruction {}

    /** Runs the option whose index is the register, modulo their number. */
    record Choose(List<List<Instruction>> options) implements Instruction {}

    /** Emits a type that no version has, which fails a live call. */
    record EmitRemovedType() implements Instruction {
        public static final String TYPE = "removed";
    }

    /** Runs {@code instruction} only in an odd revision of its handler, and then restores the register. */
    record IfUpgraded(Instruction instruction) implements Instruction {}

    /** Adds the register to the value, delta, argument or threshold, or appends it to the payload. */
    record PlusRegister(Instruction instruction) implements Instruction {}

    /** Adds a small number from {@code source} to the register. */
    record ReadInput(Source source) implements Instruction {
        public enum Source {
            NOW,
            RANDOM,
            REQUEST_ID,
            /** What the last send or emit of an earlier step returned. */
            LAST_ID
        }
    }
}
