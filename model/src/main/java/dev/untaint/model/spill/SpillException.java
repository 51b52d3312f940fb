package dev.untaint.model.spill;

/** The disk cannot take what exceeds the {@link MemoryBudget}. */
public final class SpillException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public SpillException(String message, Throwable cause) {
        super(message, cause);
    }
}
