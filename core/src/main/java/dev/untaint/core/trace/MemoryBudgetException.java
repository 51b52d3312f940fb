package dev.untaint.core.trace;

/** A report needs a tracer for which the node's memory budget has no room. */
public final class MemoryBudgetException extends RuntimeException {
    private static final long serialVersionUID = 1;

    MemoryBudgetException(String message) {
        super(message);
    }
}
