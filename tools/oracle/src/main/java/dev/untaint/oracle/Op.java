package dev.untaint.oracle;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One recorded operation of a step. */
public sealed interface Op {
    /** Reads a field; {@code version} is the position of its last change, 0 if none. */
    record Get(String field, long version) implements Op {
        /** Disables the check of the version. */
        public static final long UNKNOWN_VERSION = -1;
    }

    /** What a failed step observed of a field after its own operation. {@code version} is as in {@link Get}. */
    record DerivedRead(String field, long version, List<DiscardedUpdate> updates) implements Op {}

    /**
     * An operation or an add of a failed step, with the step's reads of its result.
     *
     * @param operation null for an add, whose delta is {@code argument}
     * @param readValue the result, or null if no get has read it
     */
    record DiscardedUpdate(
            @Nullable String operation,
            Value argument,
            List<AtLeast> checks,
            @Nullable Value readValue) {}

    /** Reads every field of the key. */
    record GetAll() implements Op {}

    /** Tests whether a field is an integer of at least {@code threshold}. */
    record AtLeast(String field, long threshold, boolean result) implements Op {}

    /** Overwrites a field. A delete writes {@link Value#ABSENT}. */
    record Set(String field, Value value) implements Op {}

    /** An addition that applied. */
    record Add(String field, long delta) implements Op {}

    /** A service-defined operation and the value that it produced. */
    record Apply(String field, String operation, Value argument, Value result) implements Op {}

    /** Starts a child request. */
    record Send(long requestId) implements Op {}

    /** Records an effect. */
    record Emit(String effectId, String type) implements Op {}
}
