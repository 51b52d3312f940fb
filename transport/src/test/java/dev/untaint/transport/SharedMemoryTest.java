package dev.untaint.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.untaint.config.Settings;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Call messages and acknowledgements through the rings in shared memory. */
class SharedMemoryTest extends TransportTestBase {
    @Test
    void deliversEachCallMessageOnceThroughRingAndSocket() {
        List<TestNode> nodes = startNodesWithRing();
        TestNode sender = nodes.get(0);
        TestNode receiver = nodes.get(1);

        SplittableRandom random = new SplittableRandom(1);
        for (long id = 0; id < 20_000; id++) {
            sender.sendCall(1, id, random.nextInt(100) == 0 ? 5_000 : random.nextInt(200));
        }

        await().until(() -> receiver.receivedIds.size() >= 20_000);
        assertThat(receiver.receivedIds.stream().sorted().toList())
                .isEqualTo(LongStream.range(0, 20_000).boxed().toList());
        assertThat(sender.lostPeers).isEmpty();
    }

    @Test
    void readsRingBeforeReportingExitOfSenderAndLeavesNoFile() throws IOException {
        List<TestNode> nodes = startNodesWithRing();
        TestNode sender = nodes.get(0);
        TestNode receiver = nodes.get(1);
        Semaphore resume = new Semaphore(0);
        receiver.loop.execute(resume::acquireUninterruptibly);

        sender.sendCall(1, 7, 0);
        startedNodes.remove(sender);
        sender.close();
        resume.release();

        await().until(() -> receiver.lostPeers.contains(0));
        assertThat(receiver.receivedIds).containsExactly(7L);
        startedNodes.remove(receiver);
        receiver.close();
        assertThat(countSharedFiles()).isZero();
    }

    @Test
    void deletesFilesOfEndedProcesses() throws IOException {
        long orphanId = (long) Integer.MAX_VALUE << Integer.SIZE
                | ProcessHandle.current().pid();
        SharedFiles.create(orphanId, 1, Arena.ofAuto());

        startNodesWithRing();

        assertThat(SharedFiles.listFileIds()).doesNotContain(orphanId);
    }

    @Test
    void reportsSilentReaderOfRing() {
        List<TestNode> nodes = startNodesWithRing();
        Semaphore resume = new Semaphore(0);
        nodes.get(1).transport.stopStallReports(); // A freeze stops every thread.
        nodes.get(1).loop.execute(resume::acquireUninterruptibly);

        try {
            nodes.get(0).sendCall(1, 7, 0);
            await().until(() -> nodes.get(0).lostPeers.contains(1));
        } finally {
            resume.release();
        }
    }

    @Test
    void createsRingForAcknowledgements() {
        List<TestNode> nodes = startNodesWithRing((sender, sequence) -> sender.sendAck(1, sequence));

        nodes.get(0).sendAck(1, 100);

        await().untilAsserted(() -> assertThat(nodes.get(1).receivedIds).containsExactly(100L));
    }

    private List<TestNode> startNodesWithRing() {
        return startNodesWithRing((sender, id) -> sender.sendCall(1, id, 0));
    }

    /** Returns nodes 0 and 1, once node 0 has mapped a ring of node 1 and so deleted the ring's file. */
    private List<TestNode> startNodesWithRing(ObjLongConsumer<TestNode> sendMessage) {
        Settings settings = Settings.DEFAULTS.withOverrides(Map.of("unix_sockets_enabled", true));
        cluster = createCluster("cluster-" + ports[0], ports, settings);
        TestNode sender = startNode(0, TransportOptions.DEFAULT);
        TestNode receiver = startNode(1, TransportOptions.DEFAULT);
        for (long id = 0; id < 100; id++) {
            sendMessage.accept(sender, id);
        }
        await().until(() -> receiver.receivedIds.size() == 100 && countSharedFiles() == 1);
        receiver.receivedIds.clear();
        return List.of(sender, receiver);
    }

    private static long countSharedFiles() throws IOException {
        return LongStream.of(SharedFiles.listFileIds())
                .filter(fileId -> SharedFiles.getProcessId(fileId)
                        == ProcessHandle.current().pid())
                .count();
    }
}
