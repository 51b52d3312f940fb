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

    VersionedSection(ReportSection<T> section, UnaryOperator<T> markOutdated) {
        this.section = section;
        this.markOutdated = markOutdated;
    }

    /** Returns the result for {@code version}, or throws 202 after {@code timeout}. */
    T getResult(Object version, Duration timeout) throws InterruptedException {
        while (true) {
            boolean isCurrent = startComputation(version);
            T result = section.getResult(timeout);
            if (!discardForRetry(result, isCurrent)) {
                return isCurrent ? result : markOutdated.apply(result);
            }
        }
    }

    /** Returns false if a computation of another version has yet to be served. */
    private synchronized boolean startComputation(Object version) {
        T served = section.findServedResult();
        if (served != null && !version.equals(computedVersion)) {
            section.discardResult(served);
        }
        if (!section.hasStarted()) {
            computedVersion = version;
            section.start();
        }
        return version.equals(computedVersion);
    }

    @SuppressWarnings("ReferenceEquality")
    private synchronized boolean discardForRetry(T result, boolean isCurrent) {
        if (!isCurrent && section.findServedResult() != result) {
            return true; // A concurrent call has discarded it, and closed its files.
        }
        isRetry = !isCurrent && !isRetry;
        if (isRetry) {
            section.discardResult(result);
        }
        return isRetry;
    }
}
