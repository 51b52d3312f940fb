package dev.untaint.replication;

import java.io.IOException;

/** A checkpoint or a state machine's file is corrupt, so the replica must be rebuilt from its peers. */
final class CorruptStateException extends IOException {
    private static final long serialVersionUID = 1;

    CorruptStateException(String reason) {
        super(reason);
    }

    CorruptStateException(String reason, Throwable cause) {
        super(reason + ": " + cause, cause);
    }
}
