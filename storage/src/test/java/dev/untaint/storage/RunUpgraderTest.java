package dev.untaint.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunUpgraderTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @TempDir
    Path directory;

    @Test
    void runsOfVersion1AnswerCorrectlyBeforeDuringAndAfterTheirUpgrade() throws Exception {
        try (HistoryPair pair = new HistoryPair(directory, 1, HistoryPair.SMALL_FILES)) {
            openVersion1Runs(pair);
            assertThat(countRunsWithoutColumns(pair))
                    .isEqualTo(pair.actual.getVersion().getIndexRuns().size());
            pair.appendRecords(2_000);
            pair.assertEqualResponses();

            pair.actual.enableRebuilds();
            pair.assertEqualResponses();
            await().atMost(TIMEOUT).until(() -> countRunsWithoutColumns(pair) == 0);
            pair.actual.waitUntilSettled();
            assertThat(pair.getWorkingDirectory()).isDirectoryNotContaining("glob:**.part");

            pair.reopenWithoutRebuilds(pair.writeCheckpoint(() -> {}));
            assertThat(countRunsWithoutColumns(pair)).isZero();
            pair.assertEqualResponses();
            assertThat(pair.failures).isEmpty();
        }
    }

    @Test
    void upgradeSurvivesARestartAndExpiry() throws Exception {
        try (HistoryPair pair = new HistoryPair(directory, 2, HistoryPair.SMALL_FILES)) {
            openVersion1Runs(pair);
            pair.actual.enableRebuilds();
            pair.reopenWithoutRebuilds(pair.writeCheckpoint(() -> pair.appendRecords(3_000)));
            pair.actual.enableRebuilds();
            pair.expire(0.3);
            pair.assertEqualResponses();
            pair.expire(1);
            await().atMost(TIMEOUT)
                    .until(() -> pair.actual.getVersion().getFiles().isEmpty());
            assertThat(pair.failures).isEmpty();
        }
    }

    private static void openVersion1Runs(HistoryPair pair) throws Exception {
        pair.appendRecords(12_000);
        pair.actual.waitUntilSettled();
        HistoryPair.Snapshot snapshot = pair.writeCheckpoint(() -> {});
        Version1Runs.convertCheckpoint(snapshot.directory());
        pair.reopenWithoutRebuilds(snapshot);
    }

    private static long countRunsWithoutColumns(HistoryPair pair) {
        return pair.actual.getVersion().getIndexRuns().stream()
                .filter(run -> run.getColumns() == null)
                .count();
    }
}
