package dev.untaint.oracle;

/** The kinds of stored operations, with the meaning of their 64-bit argument. */
enum OpKind {
    /** The argument is the recorded version. */
    GET,
    GET_ALL,
    /** The argument is the threshold. */
    AT_LEAST_TRUE,
    AT_LEAST_FALSE,
    /** The argument is the value. */
    SET_INTEGER,
    /** The argument indexes the shard's values that are not integers. */
    SET_OTHER,
    /** The argument is the delta. */
    ADD,
    /** The argument indexes the shard's service-defined operations. */
    APPLY,
    /** The argument indexes the shard's derived reads. */
    DERIVED_READ;

    boolean isWrite() {
        return isOverwrite() || this == ADD || this == APPLY;
    }

    boolean isOverwrite() {
        return this == SET_INTEGER || this == SET_OTHER;
    }

    boolean isObservation() {
        return !isOverwrite() && this != APPLY;
    }
}
