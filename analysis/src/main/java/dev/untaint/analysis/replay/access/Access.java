package dev.untaint.analysis.replay.access;

import dev.untaint.model.record.Op;
import dev.untaint.model.record.Value;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The ops of one step on one field, with their results. Equal accesses need no new fold. */
public sealed interface Access {
    /** {@code result} is null if the get has returned what the store had before the step. */
    record Get(@Nullable Value result) implements Access {}

    record AtLeast(long threshold, boolean result) implements Access {}

    record Add(long delta) implements Access {}

    record Put(Value value) implements Access {}

    /** {@code op} has the result for one value. */
    record Apply(Op.Apply op) implements Access {}

    /** An {@link Op.DerivedRead}. {@code before} is null if the step has run on what the store had before it. */
    record DerivedRead(@Nullable Value before, List<Op.DiscardedUpdate> updates) implements Access {}

    /** Several accesses, none of which is a sequence. */
    record Sequence(List<Access> parts) implements Access {}

    default int getPartCount() {
        return this instanceof Sequence(List<Access> parts) ? parts.size() : 1;
    }

    default Access getPart(int index) {
        return this instanceof Sequence(List<Access> parts) ? parts.get(index) : this;
    }

    /** Returns whether {@code access} is present, and has a part of the class {@code kind}. */
    static boolean hasPart(@Nullable Access access, Class<? extends Access> kind) {
        for (int index = 0; access != null && index < access.getPartCount(); index++) {
            if (access.getPart(index).getClass() == kind) {
                return true;
            }
        }
        return false;
    }

    static boolean hasWrite(@Nullable Access access) {
        for (int index = 0; access != null && index < access.getPartCount(); index++) {
            Access part = access.getPart(index);
            if (part instanceof Add || part instanceof Put || part instanceof Apply) {
                return true;
            }
        }
        return false;
    }

    /** Returns the writes of {@code access} to {@code field}, without the values before them. */
    static List<Op> listWrites(@Nullable Access access, String field) {
        List<Op> writes = new ArrayList<>(1);
        for (int index = 0; access != null && index < access.getPartCount(); index++) {
            switch (access.getPart(index)) {
                case Add(long delta) -> writes.add(new Op.Add(field, Value.ABSENT, delta));
                case Put(Value value) -> writes.add(new Op.Put(field, Value.ABSENT, value));
                case Apply(Op.Apply op) -> writes.add(op);
                case Get _, AtLeast _, DerivedRead _, Sequence _ -> {}
            }
        }
        return writes;
    }
}
