package dev.untaint.analysis.fold;

/** Identifies an add or an operation on one field: {@code ordinal} counts those before it in its step. */
public record WritePosition(long offset, int ordinal) {
    /** Returns the position before every write of the step at {@code offset}. */
    public static WritePosition ofStep(long offset) {
        return new WritePosition(offset, 0);
    }

    /** Returns the least position after this one. */
    public WritePosition getSuccessor() {
        return new WritePosition(offset, ordinal + 1);
    }
}
