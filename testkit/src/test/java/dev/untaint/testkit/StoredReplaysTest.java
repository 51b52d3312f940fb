package dev.untaint.testkit;

import static dev.untaint.testkit.StoredRequestsTest.extractArchive;
import static dev.untaint.testkit.StoredRequestsTest.finishRequests;
import static dev.untaint.testkit.StoredRequestsTest.verifyBobsRequestIsKept;
import static dev.untaint.testkit.StoredRequestsTest.verifyRestoredTimer;
import static dev.untaint.testkit.StoredRequestsTest.verifyResubmit;

import dev.untaint.client.RepairRequest;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import dev.untaint.transport.WallClockOverride;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replays on the data that {@link StoredRequests} has written with a release. */
class StoredReplaysTest {
    /** With the prefix {@code data/log-}, the shards rebuild their stores from the log. */
    @ParameterizedTest
    @CsvSource({
        "ea9fb750-log, data/log-, 2027-01-10T08:00:00Z",
        "ea9fb750-checkpoint, data, 2027-01-10T08:00:00Z",
        "b885a990-log, data/log-, 2027-01-10T08:00:00Z",
        "b885a990-checkpoint, data, 2027-01-10T08:00:00Z",
        "76ec455c-log, data/log-, 2027-01-10T13:00:00Z",
        "76ec455c-checkpoint, data, 2027-01-10T13:00:00Z"
    })
    @Timeout(240)
    void continuesTheReplaysOfARelease(
            String archive, String extractedPrefix, Instant openingTime, @TempDir Path directory) throws Exception {
        extractArchive(archive, extractedPrefix, directory);
        try (var _ = WallClockOverride.setTime(openingTime);
                StoredRequests cluster = new StoredRequests(directory)) {
            StoredReplays replays = new StoredReplays(cluster);
            finishRequests(cluster);
            verifyRestoredTimer(cluster, false);
            replays.verifyFinishedReplay();
            replays.releaseHeldEffect();
            replays.applyPlan();
            replays.revertFinishedReplay();
            verifyResubmit(cluster.script);
        }
    }

    @ParameterizedTest
    @CsvSource({"346f68fe-checkpoint, 2027-01-08T18:00:00Z", "4a12fc92-checkpoint, 2027-01-09T22:00:00Z"})
    @Timeout(240)
    void replaysTheRequestsOfAReleaseWithoutReplay(String archive, Instant openingTime, @TempDir Path directory)
            throws Exception {
        extractArchive(archive, "data", directory);
        try (var _ = WallClockOverride.setTime(openingTime);
                StoredRequests cluster = new StoredRequests(directory)) {
            RepairStatus replay = cluster.script.repairWithOtherCode(RepairRequest.replay(Selector.ofPrincipal("eve")));

            verifyBobsRequestIsKept(cluster.script, replay);
        }
    }
}
