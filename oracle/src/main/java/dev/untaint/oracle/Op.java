package dev.untaint.oracle;

/** One recorded operation of a step. */
public sealed interface Op {
    /** Reads a field; {@code version} is the position of its last change, 0 if none. */
    record Get(String field, long version) implements Op {
        /** Disables the check of the version. */
        public static final long UNKNOWN_VERSION = -1;
    }

    /**
     * A failed step's read after its own operation. The history lacks that operation, so a different value justifies
     * the request's removal, but only a lost operation demands it.
     */
    record DerivedRead(String field, long version) implements Op {}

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
