package dev.untaint.model.store;

/** A checksum or the format version of a store does not match. The shard wipes the store and rebuilds it. */
public final class CorruptStoreException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public CorruptStoreException(String message, Throwable cause) {
        super(message, cause);
    }
}
