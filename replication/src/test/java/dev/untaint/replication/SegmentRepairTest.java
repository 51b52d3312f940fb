package dev.untaint.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
@Execution(ExecutionMode.CONCURRENT)
class SegmentRepairTest {
    private static final int PAGE_BYTES = 4096;

    @TempDir
    private Path directory;

    /** No checkpoint exists, and no replica has a valid log up to the acknowledged commands. */
    @ParameterizedTest
    @CsvSource({"0, 8, 16, 0", "12, 4, 12, 77"})
    void allReplicasRepairTheirLogsFromEachOther(int firstPage, int secondPage, int thirdPage, byte value)
            throws IOException {
        try (TestGroup group = new TestGroup(directory, ReplicaOptions.DEFAULT_CHECKPOINT_THRESHOLD_BYTES)) {
            group.commitCommands(24);
            group.assertConverges();
            group.stopAll();
            int[] pages = {firstPage, secondPage, thirdPage};
            for (TestReplica replica : group.getReplicas()) {
                for (Path segment : replica.findFiles(".*/log_.*")) {
                    byte[] content = Files.readAllBytes(segment);
                    int start = pages[replica.getIndex()] * PAGE_BYTES;
                    if (start + 2 * PAGE_BYTES < content.length) {
                        Arrays.fill(content, start, start + PAGE_BYTES, value);
                        Files.write(segment, content);
                    }
                }
            }
            group.startAll();
            group.assertConverges();
            assertThat(group.getReplicas())
                    .allMatch(replica -> replica.getLog().getLossEvidence().isEmpty());
        }
    }
}
