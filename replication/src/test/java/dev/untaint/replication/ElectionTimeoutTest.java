package dev.untaint.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Uses the class in which Ratis keeps the timeouts, so an upgrade that changes it fails here. */
class ElectionTimeoutTest {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @CsvSource({"5, 420", "600, 1200", "9000, 4000"})
    void slowVoteExtendsTheTimeoutUntilThereIsALeader(long voteMillis, int expectedMinMillis) throws IOException {
        RaftProperties settings = createSettings();
        DivisionProperties properties = createDivisionProperties(settings);
        var timeout = new ElectionTimeout(settings, properties);

        timeout.recordVote(TimeUnit.MILLISECONDS.toNanos(voteMillis));

        assertThat(properties.minRpcTimeoutMs()).isEqualTo(expectedMinMillis);
        assertThat(properties.maxRpcTimeoutMs()).isEqualTo(expectedMinMillis + 100);
        assertThat(RaftServerConfigKeys.Rpc.firstElectionTimeoutMin(settings).toIntExact(TimeUnit.MILLISECONDS))
                .isEqualTo(expectedMinMillis);

        timeout.recordLeader();
        timeout.recordLeader();

        assertThat(properties.minRpcTimeoutMs()).isEqualTo(420);
        assertThat(properties.maxRpcTimeoutMs()).isEqualTo(520);
    }

    @Test
    void onlyALeaderWaitsLongerForResponses() throws IOException {
        RaftProperties settings = createSettings();
        DivisionProperties properties = createDivisionProperties(settings);
        var timeout = new ElectionTimeout(settings, properties);

        timeout.setRole(true, false);
        assertThat(properties.minRpcTimeoutMs()).isEqualTo(420);
        assertThat(properties.maxRpcTimeoutMs()).isEqualTo(1_520);

        timeout.setRole(false, false);
        assertThat(properties.maxRpcTimeoutMs()).isEqualTo(520);
    }

    @Test
    void timeoutCoversAVoteOfThreeSeconds() throws IOException {
        RaftProperties settings = createSettings();
        DivisionProperties properties = createDivisionProperties(settings);

        new ElectionTimeout(settings, properties).recordVote(TimeUnit.SECONDS.toNanos(3));

        assertThat(properties.minRpcTimeoutMs())
                .as("the timeout after a vote of 3 s")
                .isGreaterThan(3_000);
    }

    @Test
    void onlyAVoteThatStartsAfterAnExtensionDoublesTheTimeout() throws IOException {
        RaftProperties settings = createSettings();
        var nowNanos = new AtomicLong();
        var timeout = new ElectionTimeout(settings, createDivisionProperties(settings), nowNanos::get);
        long voteNanos = TimeUnit.SECONDS.toNanos(40);

        for (long expectedMillis : new long[] {4_000, 8_000, 16_000, 32_000, 64_000, 64_000}) {
            nowNanos.addAndGet(voteNanos);
            assertThat(timeout.recordVote(voteNanos)).isEqualTo(expectedMillis);
            assertThat(timeout.recordVote(voteNanos)).isEqualTo(expectedMillis);
        }
    }

    private RaftProperties createSettings() {
        var peers = Stream.generate(TestReplica::findFreeAddress).limit(3).toList();
        var options = new ReplicaOptions(directory, "cluster", "group", 0, peers, 1, 1 << 20);
        return RatisSettings.createProperties(options, directory);
    }

    private static DivisionProperties createDivisionProperties(RaftProperties settings) throws IOException {
        try {
            var constructor = Class.forName("org.apache.ratis.server.impl.DivisionPropertiesImpl")
                    .getDeclaredConstructor(RaftProperties.class);
            constructor.setAccessible(true);
            return (DivisionProperties) constructor.newInstance(settings);
        } catch (ReflectiveOperationException e) {
            throw new IOException("this version of Ratis has another class for a division's properties", e);
        }
    }
}
