package dev.untaint.control.coordinator;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Determines when a containment's run starts again after a refusal. Owner thread only. */
final class RefusalBackoff {
    private static final Logger LOG = LoggerFactory.getLogger(RefusalBackoff.class);
    private static final long FIRST_BACKOFF_MILLIS = 1_000;
    private static final long MAX_BACKOFF_MILLIS = 16_000;

    /** In monotonic time. */
    long retryMillis = Long.MIN_VALUE;

    /** It stays until a later run has completed a round. */
    String error = "";

    private long backoffMillis = FIRST_BACKOFF_MILLIS;

    void recordRefusal(String refusal, long nowMillis) {
        error = refusal;
        retryMillis = nowMillis + backoffMillis;
        LOG.warn(
                "A containment cannot be traced, so all effects are held; next attempt in {} ms: {}",
                backoffMillis,
                error);
        backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
    }

    void reset() {
        error = "";
        backoffMillis = FIRST_BACKOFF_MILLIS;
    }
}
