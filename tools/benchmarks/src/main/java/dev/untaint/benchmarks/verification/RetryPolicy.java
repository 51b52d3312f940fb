package dev.untaint.benchmarks.verification;

import dev.untaint.benchmarks.profile.BenchmarkException;
import dev.untaint.client.ApiException;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Repeats a read that failed because a node was away or busy. Immutable.
 *
 * @param timeout how long after its first failure one read is given up
 * @param stallTimeout how long a download may go without receiving a byte; it doubles each time that it ends one
 * @param log gets the first failure of each read
 */
public record RetryPolicy(Duration timeout, Duration stallTimeout, Consumer<String> log) {
    private static final int HTTP_TOO_MANY_REQUESTS = 429;
    private static final long FIRST_DELAY_MILLIS = 20;
    private static final long MAX_DELAY_MILLIS = 1_000;

    @FunctionalInterface
    public interface Attempt<T> {
        T run(int failureCount) throws IOException, InterruptedException;
    }

    /** Returns a policy that outlasts the replacement of a machine. */
    public static RetryPolicy createDefault(Consumer<String> log) {
        return new RetryPolicy(Duration.ofMinutes(5), Duration.ofSeconds(20), log);
    }

    public <T> T run(String description, Attempt<T> attempt) throws InterruptedException {
        long deadlineNanos = 0;
        long delayMillis = FIRST_DELAY_MILLIS;
        for (int failureCount = 0; ; failureCount++) {
            try {
                return attempt.run(failureCount);
            } catch (IOException | ApiException e) {
                if (failureCount == 0) {
                    deadlineNanos = System.nanoTime() + timeout.toNanos();
                }
                if (!isTransient(e) || System.nanoTime() - deadlineNanos > 0) {
                    throw new BenchmarkException(
                            description + " failed in attempt " + (failureCount + 1) + ": " + e, e);
                }
                if (failureCount == 0
                        && !(e instanceof ApiException api && api.getStatus() == HTTP_TOO_MANY_REQUESTS)) {
                    log.accept("  retrying " + description + ": " + e.getMessage());
                }
            }
            Thread.sleep(delayMillis);
            delayMillis = Math.min(2 * delayMillis, MAX_DELAY_MILLIS);
        }
    }

    private static boolean isTransient(Exception failure) {
        return !(failure instanceof ApiException api)
                || api.getStatus() == ApiException.NO_RESPONSE
                || api.getStatus() == HTTP_TOO_MANY_REQUESTS
                || api.getStatus() >= HttpURLConnection.HTTP_INTERNAL_ERROR;
    }
}
