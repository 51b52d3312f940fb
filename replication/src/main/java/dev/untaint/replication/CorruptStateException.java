package dev.untaint.replication;

import java.io.IOException;

/** A file is missing, or was read and is invalid, so the replica must be repaired. An I/O error is no corruption. */
public final class CorruptStateException extends IOException {
    private static final long serialVersionUID = 1;

    public CorruptStateException(String reason) {
        super(reason);
    }

    CorruptStateException(String reason, Throwable cause) {
        super(reason + ": " + cause, cause);
    }
}
