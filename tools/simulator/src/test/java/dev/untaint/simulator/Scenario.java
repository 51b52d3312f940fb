package dev.untaint.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.EffectBatch;
import dev.untaint.model.repair.Pin;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.selector.Selector;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.shard.stream.ShardOptions;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.cluster.DurableRecord;
import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.cluster.GroupBackup;
import dev.untaint.simulator.cluster.ShardNode;
import dev.untaint.simulator.environment.Envelope;
import dev.untaint.simulator.environment.EventQueue;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.EffectSink;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.Release;
import dev.untaint.simulator.workload.ServiceKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Drives a scripted schedule on two shards in two log groups, without random faults. {@link #A} is on shard 0 in group
 * 0, and {@link #B} is on shard 1 in group 1.
 */
final class Scenario {
    static final ServiceKey A = new ServiceKey("s0", "a");
    static final ServiceKey B = new ServiceKey("s1", "b");
    static final String FIELD = "balance";
    static final String FORGER = "forger";
    static final String USER = "user";
    static final Instruction GET = new Instruction.Get(FIELD);

    private static final long TIMEOUT_MILLIS = 60_000;

    private final EventQueue events;
    private final Simulation simulation;
    private int releasedRecordCount;

    /** Messages that the network keeps back. */
    final class Hold {
        private final List<Envelope> held = new ArrayList<>();
        private final Runnable removeFilter;

        private Hold(Predicate<Envelope> condition) {
            removeFilter = getCluster().getNetwork().addFilter(envelope -> {
                boolean isHeld = condition.test(envelope);
                if (isHeld) {
                    held.add(envelope);
                }
                return isHeld ? null : envelope;
            });
        }

        Envelope waitForMessage() {
            waitUntil("a message is held", () -> !held.isEmpty());
            return held.getFirst();
        }

        void discard() {
            removeFilter.run();
        }

        void release() {
            discard();
            held.forEach(getCluster().getNetwork()::inject);
        }
    }

    Scenario() {
        this(ClusterOptions.LONG_RETENTION_MILLIS);
    }

    Scenario(long retentionMillis) {
        this(new ClusterOptions(2, 2, 1, retentionMillis, 0, ShardOptions.DEFAULTS));
    }

    Scenario(ClusterOptions options) {
        this(Long.getLong("scenario.seed", 1), options);
    }

    Scenario(long seed, ClusterOptions options) {
        events = new EventQueue(seed, Boolean.getBoolean("scenario.transcript") ? System.out::println : null);
        simulation = new Simulation(events, options);
        waitUntilServing(A);
        waitUntilServing(B);
    }

    static Instruction set(long number) {
        return new Instruction.Put(FIELD, new Value.Int(number));
    }

    static Instruction add(long delta) {
        return new Instruction.Add(FIELD, delta);
    }

    static Instruction call(Program callee) {
        return new Instruction.Call(List.of(callee), false);
    }

    static boolean isInPhase(Envelope envelope, ControlMessage.RunPhase phase) {
        return envelope.message() instanceof ControlMessage.GroupDirective directive
                && directive.runs().stream().anyMatch(run -> run.phase() == phase);
    }

    static boolean isCommitDecision(Envelope envelope) {
        return envelope.message() instanceof ControlMessage.GroupDirective directive && directive.commit() != null;
    }

    /** Returns the result of the last op of an acknowledged request. */
    static Object getLastResult(ClientRequest request) {
        assertThat(request.isAcknowledged()).as("%s is acknowledged", request).isTrue();
        return request.getSteps().getLast().getAccesses().getLast().result();
    }

    Simulation getSimulation() {
        return simulation;
    }

    Cluster getCluster() {
        return simulation.getCluster();
    }

    ShardNode getShard(ServiceKey key) {
        return getCluster().getOwner(key.service(), key.key());
    }

    Hold holdMessages(Predicate<Envelope> condition) {
        return new Hold(condition);
    }

    ClientRequest startCommand(String principal, ServiceKey key, Instruction... instructions) {
        return simulation.submit(principal, Program.createCommand(key, instructions));
    }

    ClientRequest startQuery(ServiceKey key, Instruction... instructions) {
        return simulation.submit(USER, Program.createQuery(key, instructions));
    }

    ClientRequest runCommand(String principal, ServiceKey key, Instruction... instructions) {
        ClientRequest request = startCommand(principal, key, instructions);
        assertThat(waitForOutcome(request)).isEqualTo(Outcome.OK);
        return request;
    }

    Outcome waitForOutcome(ClientRequest request) {
        waitUntil(request + " is answered", () -> !request.isPending());
        return request.getResponse().output().outcome();
    }

    Object readField(ServiceKey key) {
        waitUntilServing(key);
        ClientRequest query = startQuery(key, GET);
        waitForOutcome(query);
        return getLastResult(query);
    }

    /** Starts a repair of everything that the forger did in the last {@code windowMillis}. */
    void startRepair(long windowMillis) {
        runFor(10);
        long windowStartMillis = events.getMillis() - windowMillis; // The creation may be delayed.
        simulation
                .getAdministrator()
                .createRepair(
                        now -> new Selector(FORGER, now - (events.getMillis() - windowStartMillis), now, null, null),
                        true,
                        _ -> {});
    }

    void startRepair() {
        startRepair(TIMEOUT_MILLIS);
    }

    /** Applies a removal or a replay of everything that {@code principal} did, and returns its id when it is done. */
    long runRepair(RepairKind kind, String principal, Pin... pins) {
        return runRepair(kind, now -> new Selector(principal, 0, now, null, null), 0, pins);
    }

    /** Applies a resubmit or a revert, and returns its id when it is done. */
    long runRepair(RepairKind kind, long targetRepairId) {
        return runRepair(kind, _ -> Selector.NONE, targetRepairId);
    }

    long runRepair(RepairKind kind, LongFunction<Selector> createSelector, long targetRepairId, Pin... pins) {
        runFor(10);
        DurableState state = getCluster().getDurableState();
        int epoch = state.getEpoch();
        simulation.getAdministrator().createRepair(kind, createSelector, targetRepairId, List.of(pins), true, _ -> {});
        waitUntil("the repair is done", () -> state.getDoneEpoch() > epoch);
        return state.getClosures(0).getLast().repairId();
    }

    /** Releases all effects and child requests that are still held. */
    void releaseHeldWork() {
        DurableState state = getCluster().getDurableState();
        while (releasedRecordCount < state.getRecords().size()) {
            DurableRecord durable = state.getRecords().get(releasedRecordCount++);
            for (Release release : Release.listReleases(durable.record())) {
                release.send(getCluster(), durable.shard().service());
                // A shard ignores a request while it serves another.
                runFor(300);
            }
        }
        runFor(1_000);
    }

    /** Returns the payloads of the successful attempts in the outside world, without compensations. */
    List<String> listDeliveredPayloads() {
        return simulation.getSink().getDeliveries().stream()
                .filter(delivery -> delivery.isSuccessful() && !delivery.isCompensation())
                .map(EffectSink.Delivery::payload)
                .toList();
    }

    void waitForCommit() {
        waitUntil("the repair commits", () -> getCluster().getDurableState().getEpoch() > 0);
    }

    void waitForDone() {
        waitUntil("the repair is done", () -> getCluster().getDurableState().getDoneEpoch() > 0);
    }

    void waitUntilServing(ServiceKey key) {
        waitUntil(
                key + " is served",
                () -> getShard(key).getNewestInstance().shard().isServing());
    }

    void waitUntil(String description, BooleanSupplier condition) {
        assertThat(events.runUntil(condition, TIMEOUT_MILLIS)).as(description).isTrue();
    }

    void runFor(long durationMillis) {
        events.runFor(durationMillis);
    }

    /** Sets all wall clocks to {@code offset} after the simulated time, and lets the periodic work run. */
    void advanceClocks(Duration offset) {
        Stream.of(getCluster().getLogNodes(), getCluster().getShardNodes())
                .flatMap(List::stream)
                .forEach(node -> node.getClock().setWallOffsetMillis(offset.toMillis()));
        runFor(130_000);
    }

    <R extends StreamRecord> List<R> listDurableRecords(ServiceKey key, Class<R> type) {
        return getCluster().getDurableState().getRecords().stream()
                .filter(durable -> durable.shard().equals(getShard(key).getInfo()))
                .map(DurableRecord::record)
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }

    List<EffectStatus> listEffectStatuses(ServiceKey key) {
        List<EffectStatus> statuses = new ArrayList<>();
        listDurableRecords(key, StreamRecord.class)
                .forEach(record -> EffectBatch.forEachStatus(record, resolved -> statuses.add(resolved.status())));
        return statuses;
    }

    void assertPromisesHold() {
        assertThat(simulation.finish()).isEmpty();
    }

    void restoreAndAcceptLoss(GroupBackup backup) {
        backup.restore();
        acceptLoss(backup);
    }

    /** For a {@code backup} that has been restored. */
    void acceptLoss(GroupBackup backup) {
        runFor(20_000);
        backup.acceptLoss();
        waitUntilServing(A);
        waitUntilServing(B);
        runFor(15_000);
    }
}
