package dev.untaint.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** After a change of leader during a checkpoint transfer, a follower can have a newer checkpoint than its leader. */
@Timeout(120)
class NewerCheckpointTest {
    /** Eight commands, so that the last two cause no checkpoint. */
    private static final long CHECKPOINT_THRESHOLD_BYTES = 64 << 10;

    @Test
    void followerWithANewerCheckpointThanTheLeaderCatchesUp(@TempDir Path directory) throws IOException {
        try (var group = new TestGroup(directory, CHECKPOINT_THRESHOLD_BYTES)) {
            group.commitCommands(40);
            group.assertConverges();
            TestReplica leader = group.awaitLeader();
            List<TestReplica> followers = group.getOthers(leader);
            TestReplica source = followers.getFirst();
            TestReplica receiver = followers.getLast();
            receiver.stop();
            leader.getLog().createCheckpoint().join();
            group.commitCommands(1);
            List<Long> checkpointIds = group.awaitLeader().getIds();
            TestGroup.waitUntil("the source to catch up", () -> source.getIds().equals(checkpointIds));
            source.getLog().createCheckpoint().join();
            // The source has deleted its older checkpoints, and writes the next only after the threshold.
            receiver.installCheckpointOf(source);
            group.commitCommands(1);
            List<Long> expectedIds = group.awaitLeader().getIds();

            group.start(receiver);

            TestGroup.waitUntil(
                    "the receiver to catch up", () -> receiver.getIds().size() >= expectedIds.size());
            assertThat(receiver.getIds()).isEqualTo(expectedIds);
            group.assertConverges();
        }
    }
}
