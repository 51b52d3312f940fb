package dev.untaint.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One follower without peers, so no election takes place. */
class SlowLineageUpdateTest {
    private static final int READ_TIMEOUT_MILLIS = 60_000;
    private static final List<LogLineage.Term> TERMS = List.of(new LogLineage.Term(1, 7, 0, -1));

    @TempDir
    private Path directory;

    @Test
    void followerReportsProgressUntilTheLeadersTermIsStored() throws Exception {
        var peers = Stream.generate(TestReplica::findFreeAddress).limit(3).toList();
        var options = new ReplicaOptions(directory, "cluster", "group", 0, peers, 1, 1 << 20);
        try (var owner = Executors.newSingleThreadExecutor();
                var network = new PeerNetwork(options)) {
            var lineage = new LineageGuard(options, network);
            var context = new ReplicaContext(
                    options,
                    owner,
                    network,
                    new RejoinGuard(options, network, lineage),
                    lineage,
                    new LogFiles(options),
                    new CheckpointStore(directory),
                    new Proposer.CommitStatistics(new LongAdder(), new LongAdder()));
            context.checkpoints().loadNewest();
            var _ = context.logFiles().repairLog(TermIndex.INITIAL_VALUE);
            var machine = new RecordingMachine(
                    owner.submit(Thread::currentThread).get(),
                    Files.createDirectory(options.getWorkingDirectory()),
                    null);
            try (var session = new RatisSession(context, machine)) {
                session.start(0);
                assertProgressPrecedesReply(session, lineage.getFile());
            }
        }
    }

    private void assertProgressPrecedesReply(RatisSession session, LineageFile file) throws Exception {
        try (var inbound = Executors.newSingleThreadExecutor();
                var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                var leader = new PeerConnection(
                        new Socket(listener.getInetAddress(), listener.getLocalPort()), READ_TIMEOUT_MILLIS);
                var follower = new PeerConnection(listener.accept(), READ_TIMEOUT_MILLIS)) {
            Future<PeerConnection.RequestType> handled = inbound.submit(() -> {
                PeerConnection.RequestType type = follower.readRequestType();
                session.handleFollowLeader(follower);
                follower.getOutput().flush();
                return type;
            });
            Semaphore lockSignal = new Semaphore(0);
            Semaphore progressSignal = new Semaphore(0);
            // A write of the file holds this lock during its fsyncs.
            Thread.ofPlatform().start(() -> {
                synchronized (file) {
                    lockSignal.release();
                    progressSignal.acquireUninterruptibly();
                }
            });
            lockSignal.acquire();
            try {
                new PeerStatus(1, TermIndex.INITIAL_VALUE, PeerStatus.Health.CAUGHT_UP)
                        .withLineage(LogLineage.EMPTY.withTerms(TERMS))
                        .sendRequest(leader, PeerConnection.RequestType.FOLLOW_LEADER, progressSignal::release);
            } finally {
                progressSignal.release();
            }

            assertThat(RaftReplica.readTermIds(directory)).containsExactly(7L);
            assertThat(handled.get()).isEqualTo(PeerConnection.RequestType.FOLLOW_LEADER);
        }
    }
}
