package dev.untaint.server.admin.cache;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Computes a section again when the version of its input has changed. A caller gets a result of another version only
 * marked as outdated, and only after one further computation, so continual changes cannot starve it. A caller with
 * a call id instead gets the result of a computation that started after its first poll. Thread-safe.
 */
final class VersionedSection<T> {
    private static final int MAX_POLLING_CALLS = 256;

    private final ReportSection<T> section;
    private final UnaryOperator<T> markOutdated;

    /** For each call that has no result yet, {@link #computationCount} at its first poll. */
    private final SequencedMap<String, Long> initialCountsByCallId = new LinkedHashMap<>();

    private long computationCount;

    /** A version that was read before the current computation started. */
    private @Nullable Object computedVersion;

    /** Whether the current computation replaces one that was outdated before any caller got it. */
    private boolean isRetry;

    /** Whether a caller has got the result of the current computation. */
    private boolean isDelivered;

    VersionedSection(ReportSection<T> section, UnaryOperator<T> markOutdated) {
        this.section = section;
        this.markOutdated = markOutdated;
    }

    /**
     * Returns a lease of the result for {@code version}, or throws 202 after {@code timeout}.
     *
     * @param callId equal in all polls of one call, and different between calls
     */
    ResultLease<T> getResult(Object version, @Nullable String callId, Duration timeout) throws InterruptedException {
        while (true) {
            boolean isCurrent = startComputation(version, callId);
            T result = section.getResult(timeout);
            ResultLease<T> lease = leaseOrDiscardResult(result, isCurrent, callId);
            if (lease != null) {
                return isCurrent ? lease : new ResultLease<>(markOutdated.apply(result), lease.release());
            }
        }
    }

    /** Returns false if the computation is of another version, and may have started before the call. */
    private synchronized boolean startComputation(Object version, @Nullable String callId) {
        long initialCount = callId == null
                ? computationCount
                : initialCountsByCallId.computeIfAbsent(callId, _ -> computationCount);
        if (initialCountsByCallId.size() > MAX_POLLING_CALLS) {
            initialCountsByCallId.pollFirstEntry();
        }
        T served = section.findServedResult();
        if (served != null && isDelivered && !version.equals(computedVersion)) {
            section.discardResult(served);
        }
        if (!section.hasStarted()) {
            isRetry = computedVersion != null && !isDelivered;
            isDelivered = false;
            computedVersion = version;
            section.start();
            computationCount++;
        }
        return version.equals(computedVersion) || computationCount > initialCount;
    }

    /** Returns null if this call or a concurrent one has discarded {@code result}. */
    private synchronized @Nullable ResultLease<T> leaseOrDiscardResult(
            T result, boolean isCurrent, @Nullable String callId) {
        if (!isCurrent && (!isRetry || callId != null)) {
            section.discardResult(result);
        }
        ResultLease<T> lease = section.leaseResult(result);
        if (lease != null) {
            isDelivered = true;
            initialCountsByCallId.remove(callId);
        }
        return lease;
    }
}
