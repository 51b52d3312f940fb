package dev.untaint.analysis.report.scan;

/** A report needs more memory than the node's budget has left. */
public final class MemoryBudgetException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MemoryBudgetException(String message) {
        super(message);
    }
}
