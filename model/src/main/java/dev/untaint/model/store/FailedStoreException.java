package dev.untaint.model.store;

/**
 * An I/O error has stopped the store, whose files may be intact. It refuses all calls until {@link
 * Store#reopen}.
 */
public final class FailedStoreException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public FailedStoreException(String message, Throwable cause) {
        super(message, cause);
    }
}
