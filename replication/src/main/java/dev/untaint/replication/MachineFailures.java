package dev.untaint.replication;

import dev.untaint.protocol.environment.CorruptHistoryException;
import dev.untaint.protocol.environment.UnreadableHistoryException;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what a state machine reports, also before its session has started, and decides between a restart from the local
 * files and a rebuild from the peers. Any thread may report, and the supervisor thread checks.
 */
final class MachineFailures {
    /** A block that is unreadable in this many sessions, each of which could open its files, is lost. */
    private static final int MAX_READ_ATTEMPTS = 3;

    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    private volatile @Nullable String corruption;
    private String lastReadFailure = "";
    private int readAttemptCount;

    static boolean isCorruption(Throwable error) {
        for (Throwable cause = error; cause != null; cause = cause.getCause()) {
            if (cause instanceof CorruptStateException || cause instanceof CorruptHistoryException) {
                return true;
            }
        }
        return false;
    }

    void reportCorruption(String reason) {
        corruption = reason;
    }

    void reportFailure(Throwable cause) {
        failure.compareAndSet(null, cause);
    }

    /** Precedes the creation of a state machine. */
    void clearReports() {
        corruption = null;
        Throwable cause = failure.getAndSet(null);
        if (cause instanceof UnreadableHistoryException) {
            readAttemptCount = countReadAttempts(cause);
            lastReadFailure = cause.toString();
        }
    }

    /** Throws {@link CorruptStateException} if the replica needs a rebuild, and else throws if it needs a restart. */
    void checkReports() throws IOException {
        Throwable cause = failure.get();
        String reason = corruption;
        if (reason != null) {
            throw new CorruptStateException(reason);
        }
        if (cause instanceof UnreadableHistoryException && countReadAttempts(cause) >= MAX_READ_ATTEMPTS) {
            throw new CorruptStateException("a read has failed " + MAX_READ_ATTEMPTS + " times", cause);
        }
        if (cause != null) {
            throw isCorruption(cause)
                    ? new CorruptStateException("the state machine failed", cause)
                    : new IOException(cause);
        }
    }

    private int countReadAttempts(Throwable cause) {
        return cause.toString().equals(lastReadFailure) ? readAttemptCount + 1 : 1;
    }
}
