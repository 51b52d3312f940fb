package dev.untaint.server.admin.cache;

import java.time.Duration;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Computes a section again when the version of its input has changed. A caller gets a result of another version only
 * marked as outdated, and only after one further computation, so continual changes cannot starve it. Thread-safe.
 */
final class VersionedSection<T> {
    private final ReportSection<T> section;
    private final UnaryOperator<T> markOutdated;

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

    /** Returns a lease of the result for {@code version}, or throws 202 after {@code timeout}. */
    ResultLease<T> getResult(Object version, Duration timeout) throws InterruptedException {
        while (true) {
            boolean isCurrent = startComputation(version);
            T result = section.getResult(timeout);
            ResultLease<T> lease = leaseOrDiscardResult(result, isCurrent);
            if (lease != null) {
                return isCurrent ? lease : new ResultLease<>(markOutdated.apply(result), lease.release());
            }
        }
    }

    /** Returns false if a computation of another version has yet to be delivered. */
    private synchronized boolean startComputation(Object version) {
        T served = section.findServedResult();
        if (served != null && isDelivered && !version.equals(computedVersion)) {
            section.discardResult(served);
        }
        if (!section.hasStarted()) {
            isRetry = computedVersion != null && !isDelivered;
            isDelivered = false;
            computedVersion = version;
            section.start();
        }
        return version.equals(computedVersion);
    }

    /** Returns null if this call or a concurrent one has discarded {@code result}. */
    private synchronized @Nullable ResultLease<T> leaseOrDiscardResult(T result, boolean isCurrent) {
        if (!isCurrent && !isRetry) {
            section.discardResult(result);
        }
        ResultLease<T> lease = section.leaseResult(result);
        isDelivered |= lease != null;
        return lease;
    }
}
