package dev.untaint.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Each test starts after a failover, with the preferred replica stopped. */
@Timeout(120)
@Execution(ExecutionMode.CONCURRENT)
class LeadershipTransferTest {
    private static final Duration OBSERVATION_PERIOD = Duration.ofMillis(TransferSchedule.MIN_STABLE_MILLIS + 2_000);

    @TempDir
    private Path directory;

    private TestGroup group;
    private TestReplica preferred;

    @BeforeEach
    void stopPreferredReplica() throws IOException {
        group = new TestGroup(directory, ReplicaOptions.DEFAULT_CHECKPOINT_THRESHOLD_BYTES);
        group.assertConverges();
        preferred = group.getReplicas().get(TestGroup.PREFERRED_LEADER);
        preferred.stop();
        group.commitCommands(3);
    }

    @AfterEach
    void closeGroup() throws IOException {
        group.close();
    }

    @Test
    void returnsLeadershipUnderLoadToAReplicaThatLostItsDisk() throws IOException {
        preferred.wipeDisk();
        group.start(preferred);
        group.assertConverges();
        group.getReplicas().forEach(replica -> replica.getMachine().setLeaderIdle(true));

        commitUntilPreferredReplicaLeads();

        group.assertConverges();
    }

    @Test
    void keepsLeadershipWhileTheStateMachineIsBusy() throws IOException {
        group.start(preferred);
        group.assertConverges();

        assertPreferredReplicaStaysFollower();

        group.getReplicas().forEach(replica -> replica.getMachine().setLeaderIdle(true));
        commitUntilPreferredReplicaLeads();
    }

    @Test
    void keepsLeadershipWhileThePreferredReplicaIsNotReady() throws IOException {
        group.start(preferred);
        group.assertConverges();
        preferred.getMachine().setReadyToLead(false);
        group.getReplicas().forEach(replica -> replica.getMachine().setLeaderIdle(true));

        assertPreferredReplicaStaysFollower();
    }

    @Test
    void keepsLeadershipWhileThePreferredReplicaAppliesNothing() throws IOException {
        group.start(preferred);
        group.assertConverges();
        CompletableFuture<Void> release = new CompletableFuture<>();
        preferred.getOwner().execute(release::join);
        TestReplica leader = group.awaitLeader();
        long term = leader.getLeaderTerm();
        leader.getMachine().setLeaderIdle(true);
        try {
            assertPreferredReplicaStaysFollower();
            assertThat(leader.getLeaderTerm()).isEqualTo(term);
        } finally {
            release.complete(null);
        }
    }

    private void commitUntilPreferredReplicaLeads() {
        TestGroup.waitUntil("the preferred replica to lead", () -> {
            group.commitCommands(1);
            return preferred.getLeaderTerm() > 0;
        });
    }

    private void assertPreferredReplicaStaysFollower() {
        await().during(OBSERVATION_PERIOD)
                .atMost(TestGroup.TIMEOUT)
                .pollInSameThread()
                .until(() -> {
                    group.commitCommands(1);
                    return preferred.getLog().getMetrics().role() != ReplicaRole.LEADER;
                });
    }
}
