package dev.untaint.server.admin.repair;

import dev.untaint.core.history.History;
import dev.untaint.core.record.Outcome;
import dev.untaint.core.record.ResubmissionProgress;
import dev.untaint.core.record.ResubmissionResult;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.report.scan.GroupClosure;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.routing.AccessControl;
import dev.untaint.server.admin.routing.AdminServices;
import dev.untaint.server.admin.routing.LeaderClient;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Counts the resubmitted requests that have failed. The counts that were saved at {@code done} lack those with a
 * delayed descendant that failed later. Thread-safe.
 */
final class FailedReruns {
    private static final String PATH = AccessControl.INTERNAL_PATH + "repairs/{id}/resubmission/failed";
    private static final Duration EXPIRY_CHECK_TIMEOUT = Duration.ofSeconds(2);

    /** The originals of the failed requests in {@code history} before {@code endOffset}. */
    private record Scan(long repairId, History history, long endOffset, long[] originalIds) {}

    private final AdminServices services;

    /** The status is polled, so the last scan is continued. */
    private volatile @Nullable Scan lastScan;

    FailedReruns(AdminServices services) {
        this.services = services;
    }

    void register(RoutesConfig routes) {
        routes.get(PATH, services.routing().onGroup(this::listOriginalIds));
    }

    /** Returns {@code saved} with the failures up to now. Once the repair's records have expired, it is unchanged. */
    ResubmissionProgress addLaterFailures(long repairId, ResubmissionProgress saved) throws InterruptedException {
        long failedCount;
        try {
            failedCount =
                    services.groups().getFromAll(getPath(repairId), long[].class, LeaderClient.LONG_TIMEOUT).stream()
                            .flatMapToLong(Arrays::stream)
                            .distinct()
                            .count();
        } catch (ApiException error) {
            if (error.getStatus() == HttpStatus.GONE) {
                return saved;
            }
            throw error;
        }
        long laterCount = Math.clamp(failedCount - saved.failed(), 0, saved.completed());
        return new ResubmissionProgress(
                saved.epoch(),
                0,
                saved.started(),
                saved.completed() - laterCount,
                saved.failed() + laterCount,
                saved.skipped());
    }

    /** Throws 410 if a log group says that the repair's records have expired. One that is down is ignored. */
    void requireUnexpiredRecords(long repairId) throws InterruptedException {
        try {
            services.groups().getFromAll(getPath(repairId), long[].class, EXPIRY_CHECK_TIMEOUT);
        } catch (ApiException error) {
            if (error.getStatus() == HttpStatus.GONE) {
                throw error;
            }
        }
    }

    private static String getPath(long repairId) {
        return PATH.replace("{id}", Long.toString(repairId));
    }

    private void listOriginalIds(Context context) {
        GroupClosure source = services.readClosure(context);
        long repairId = source.closure().repairId();
        Scan previous = lastScan;
        if (previous == null || previous.repairId != repairId || !previous.history.equals(source.history())) {
            previous = new Scan(repairId, source.history(), 0, new long[0]);
        }
        long endOffset = source.history().getEndOffset();
        LongStream.Builder ids = LongStream.builder();
        Arrays.stream(previous.originalIds).forEach(ids);
        source.forEachRecord(StreamRecord.Resubmitted.class, previous.endOffset, (_, record) -> {
            if (record.result() instanceof ResubmissionResult.Ran ran && ran.outcome() != Outcome.OK) {
                ids.add(ran.originalId());
            } else if (record.result() instanceof ResubmissionResult.DescendantEnded ended && ended.hasFailed()) {
                ids.add(ended.originalId());
            }
        });
        long[] originalIds = ids.build().distinct().toArray();
        lastScan = new Scan(repairId, source.history(), endOffset, originalIds);
        Json.respond(context, originalIds);
    }
}
