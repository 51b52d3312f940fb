package dev.untaint.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.ratis.util.IOUtils;

/** Three replicas in this process, on real sockets and files, with a {@link TcpProxy} on each link. */
final class TestGroup implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(30);
    static final long SMALL_THRESHOLD_BYTES = 16 << 10;
    static final int COMMAND_BYTES = 4 << 10;
    static final int PREFERRED_LEADER = 1;

    private final List<TestReplica> replicas = new ArrayList<>();
    private final Map<List<TestReplica>, TcpProxy> proxies = new HashMap<>();
    private final List<Long> acknowledgedIds = new ArrayList<>();
    private final long checkpointThresholdBytes;
    private long nextId;

    TestGroup(Path directory, long checkpointThresholdBytes) throws IOException {
        this.checkpointThresholdBytes = checkpointThresholdBytes;
        for (int index = 0; index < ReplicaOptions.REPLICA_COUNT; index++) {
            replicas.add(new TestReplica(index, directory.resolve("replica-" + index)));
        }
        for (TestReplica replica : replicas) {
            createProxiesTo(replica);
        }
        formatAndStartAll();
    }

    void formatAndStartAll() throws IOException {
        for (TestReplica replica : replicas) {
            ReplicaFormatter.formatReplica(replica.getDirectory());
        }
        startAll();
    }

    static void waitUntil(String description, BooleanSupplier condition) {
        await(description)
                .atMost(TIMEOUT)
                .dontCatchUncaughtExceptions()
                .pollInSameThread()
                .pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(2))
                .until(condition::getAsBoolean);
    }

    List<TestReplica> getReplicas() {
        return replicas;
    }

    List<TestReplica> getOthers(TestReplica replica) {
        return replicas.stream().filter(other -> !other.equals(replica)).toList();
    }

    /** Applies to replicas that start later. */
    void start(TestReplica replica) throws IOException {
        replica.start(new ReplicaOptions(
                replica.getDirectory(),
                "cluster",
                "group",
                replica.getIndex(),
                getPeers(replica),
                PREFERRED_LEADER,
                checkpointThresholdBytes,
                null,
                "",
                replica.getSpareNames(),
                () -> 0));
    }

    void startAll() throws IOException {
        for (TestReplica replica : replicas) {
            if (!replica.isRunning()) {
                start(replica);
            }
        }
    }

    void stopAll() {
        runInParallel(TestReplica::stop);
    }

    /** Moves the stopped {@code replica} to a new address, which the others learn only from {@code updatePeers}. */
    void moveReplica(TestReplica replica) throws IOException {
        replica.changeAddress();
        createProxiesTo(replica);
        getOthers(replica)
                .forEach(other -> other.getLog().updatePeers(getPeers(other), other.getSpareNames(), List.of()));
    }

    /** Tells {@code receiver}, which may be stopped, that a spare is now the replica {@code index}. */
    void announceSpare(TestReplica receiver, int index) {
        receiver.getSpareNames().set(index, "spare");
        if (receiver.isRunning()) {
            receiver.getLog().updatePeers(getPeers(receiver), receiver.getSpareNames(), List.of());
        }
    }

    Optional<TestReplica> findLeader() {
        return replicas.stream()
                .filter(replica -> !replica.isIsolated() && replica.getLeaderTerm() > 0)
                .max(Comparator.comparingLong(TestReplica::getLeaderTerm));
    }

    TestReplica awaitLeader() {
        AtomicReference<Optional<TestReplica>> leader = new AtomicReference<>(Optional.empty());
        waitUntil("a leader", () -> leader.updateAndGet(_ -> findLeader()).isPresent());
        return Objects.requireNonNull(leader.get()).orElseThrow();
    }

    /** Proposes one command without waiting, and returns its id. Ids ascend. */
    long propose(TestReplica leader, long term, int sizeBytes) {
        leader.getLog().propose(term, RecordingMachine.createCommand(nextId, sizeBytes));
        return nextId++;
    }

    /** Commits {@code count} commands, each in an entry of its own, across any changes of leader. */
    void commitCommands(int count) {
        int expectedCount = acknowledgedIds.size() + count;
        while (acknowledgedIds.size() < expectedCount) {
            TestReplica leader = awaitLeader();
            RecordingMachine machine = leader.getMachine();
            long term = machine.getLeaderTerm();
            long id = propose(leader, term, COMMAND_BYTES);
            waitUntil("command " + id, () -> machine.hasLastId(id) || term == 0 || machine.getLeaderTerm() != term);
            if (machine.hasLastId(id)) {
                acknowledgedIds.add(id);
            }
        }
    }

    /** Asserts that all three replicas reach the same history, with each acknowledged command once and in order. */
    void assertConverges() {
        commitCommands(1);
        for (TestReplica replica : replicas) {
            waitUntil(
                    "replica " + replica.getIndex() + " to catch up",
                    () -> replica.getIds().contains(acknowledgedIds.getLast())
                            && replica.getLog().getError().isEmpty());
            assertThat(replica.getIds())
                    .isSorted()
                    .doesNotHaveDuplicates()
                    .containsAll(acknowledgedIds)
                    .isEqualTo(replicas.getFirst().getIds());
        }
    }

    @Override
    public void close() throws IOException {
        for (TcpProxy proxy : proxies.values()) {
            proxy.close();
        }
        runInParallel(TestReplica::close);
    }

    /** Ratis takes up to a second to stop. */
    private void runInParallel(Consumer<TestReplica> action) {
        replicas.stream()
                .map(replica -> Thread.ofPlatform().start(() -> action.accept(replica)))
                .toList()
                .forEach(Threads::joinThread);
    }

    private void createProxiesTo(TestReplica target) throws IOException {
        for (TestReplica source : getOthers(target)) {
            TcpProxy proxy = new TcpProxy(target.getAddress(), () -> source.isIsolated() || target.isIsolated());
            IOUtils.cleanup(null, proxies.put(List.of(source, target), proxy));
        }
    }

    private List<InetSocketAddress> getPeers(TestReplica source) {
        return replicas.stream()
                .map(target -> target.equals(source)
                        ? target.getAddress()
                        : Objects.requireNonNull(proxies.get(List.of(source, target)))
                                .getAddress())
                .toList();
    }
}
