package dev.untaint.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.id.NodeIds;
import dev.untaint.model.record.Value;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.topology.LayoutChange;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.shard.stream.ShardOptions;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.cluster.GroupBackup;
import dev.untaint.simulator.cluster.ShardNode;
import dev.untaint.simulator.environment.EventQueue;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.fault.FaultInjector;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.GrowthWorkload;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.JoinWorkload;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Restores an old backup of one log group in a cluster that grows, has joined processes and has repaired a forgery.
 * Then it accepts the loss, and goes on. Each command writes a field of its own, so a query shows which writes exist.
 */
final class LossRun {
    private static final int KEY_COUNT = 8;
    private static final long REQUEST_INTERVAL_MILLIS = 100;
    private static final long TIMEOUT_MILLIS = 120_000;

    /** Longer than a restarted log waits for its witnesses. */
    private static final long DETECTION_MILLIS = 18_000;

    /** {@code violation} is empty if every check has passed. */
    record Result(long seed, boolean wasAccepted, String violation) {}

    private record Write(ClientRequest request, String field) {}

    private final long seed;
    private final EventQueue events;
    private final RandomGenerator random;
    private final Simulation simulation;
    private final Cluster cluster;
    private final DurableState durableState;
    private final List<ServiceKey> keys;
    private final List<Write> writes = new ArrayList<>();
    private final List<ClientRequest> queries = new ArrayList<>();
    private final Map<ServiceKey, ShardInfo> ownersAtBackup = new HashMap<>();
    private final Set<ServiceKey> movedKeys = new HashSet<>();
    /** The keys that were in the restored group. */
    private final Set<ServiceKey> exposedKeys = new HashSet<>();

    private final int group;
    private GroupBackup backup;
    private boolean isBackupEmpty = true;
    private long backupTimestamp;
    private long restoreTimestamp = DurableState.NEVER;
    private long acceptanceTimestamp = DurableState.NEVER;
    private boolean isForging = true;
    private boolean mayLoseRepair;

    /** {@code transcript} receives one line per message, fault and response, or is null. */
    LossRun(long seed, @Nullable Consumer<String> transcript) {
        this.seed = seed;
        events = new EventQueue(seed, transcript);
        random = events.getRandom();
        var options = new ClusterOptions(
                random.nextInt(1, 3),
                2,
                random.nextInt(1, 3),
                ClusterOptions.LONG_RETENTION_MILLIS,
                0,
                ShardOptions.DEFAULTS);
        simulation = new Simulation(events, options);
        cluster = simulation.getCluster();
        durableState = cluster.getDurableState();
        keys = IntStream.range(0, KEY_COUNT)
                .mapToObj(index -> new ServiceKey(ClusterOptions.getServiceName(index % 2), "k" + index))
                .toList();
        group = random.nextInt(options.groupCount());
        backup = GroupBackup.createEmpty(cluster, group);
    }

    Result run() {
        String violation = "";
        try {
            runIncident();
        } catch (RuntimeException | AssertionError error) {
            violation =
                    error + " at " + Stream.of(error.getStackTrace()).limit(8).toList();
        }
        return new Result(seed, acceptanceTimestamp != DurableState.NEVER, violation);
    }

    private void runIncident() {
        runTrafficUntil("the first start", this::isEveryShardServed);
        if (events.drawBoolean(0.8)) {
            events.schedule(random.nextLong(6_000_000), this::createBackup);
        }
        runChanges();
        repairForgeries();
        runTraffic(7_000);
        runTrafficUntil("every shard is served before the loss", this::isEveryShardServed);

        List<LayoutChange> changes = durableState.getTopology().getChanges();
        boolean mayLoseLayout = durableState.getTopology().getGroupCount() == 1;
        List<ShardNode> absentNodes = restoreBackup();
        runTraffic(DETECTION_MILLIS);
        if (hasStopped(group)) {
            events.log(() -> "FAULT the loss of log group " + group + " is accepted");
            acceptanceTimestamp = events.createTimestamp();
            backup.acceptLoss();
            runTraffic(3_000);
        }
        if (!mayLoseLayout) {
            assertThat(durableState.getTopology().getChanges()).as("the layout").isEqualTo(changes);
        } else if (!durableState.getTopology().getChanges().equals(changes)) {
            cluster.getShardNodes().stream()
                    .filter(node -> !absentNodes.contains(node))
                    .forEach(node -> restartNode(node, SimulatedStore.Recovery.INTACT));
        }
        events.schedule(
                random.nextLong(12_000_000),
                () -> absentNodes.forEach(node -> node.restart(SimulatedStore.Recovery.INTACT)));
        runChanges();
        runTraffic(12_000);

        List<?> values = readKeys();
        cluster.getShardNodes().forEach(node -> restartNode(node, SimulatedStore.Recovery.WIPED));
        assertThat(readKeys()).as("the values from the log").isEqualTo(values);
        assertThat(IntStream.range(0, cluster.getStartedGroupCount()).filter(this::hasStopped))
                .as("the stopped groups")
                .isEmpty();
        assertThat(cluster.getEarlyGrants()).isEmpty();
        queries.stream().filter(ClientRequest::isAcknowledged).forEach(this::checkQuery);
    }

    private void createBackup() {
        events.log(() -> "FAULT backup of log group " + group);
        backup = GroupBackup.create(cluster, group);
        isBackupEmpty = false;
        backupTimestamp = events.createTimestamp();
        keys.forEach(key -> ownersAtBackup.put(key, getShard(key)));
    }

    /** Runs growth, joins and faults for 6 s, and until they have ended. */
    private void runChanges() {
        long durationMicros = 6_000_000;
        var growth = new GrowthWorkload(cluster, simulation.getAdministrator());
        if (events.drawBoolean(0.7)) {
            growth.start(durationMicros);
        }
        JoinWorkload.start(cluster, simulation.getAdministrator(), durationMicros);
        var faults = new FaultInjector(cluster, simulation.getSink(), random.nextInt(4), _ -> {});
        IntStream.range(0, 3).forEach(_ -> faults.scheduleFault(random.nextLong(durationMicros)));
        runTraffic(durationMicros / EventQueue.MICROS_PER_MILLI);
        growth.stop();
        faults.healAll();
        runTrafficUntil("the changes end", () -> !simulation.hasUnfinishedRepair());
    }

    private void repairForgeries() {
        isForging = false;
        runTrafficUntil(
                "the forgeries end",
                () -> writes.stream().noneMatch(write -> isForged(write) && write.request.isPending()));
        mayLoseRepair = durableState.getTopology().getGroupCount() == 1;
        simulation
                .getAdministrator()
                .createRepair(now -> new Selector(Scenario.FORGER, 0, now, null, null), true, _ -> {});
        runTrafficUntil("the repair is done", () -> durableState.getDoneEpoch() > 0);
    }

    /**
     * Keeps one owner of the group's streams running as a witness, whose messages may be late. The other processes keep
     * running, restart, or stay down. Returns the latter.
     */
    private List<ShardNode> restoreBackup() {
        keys.stream().filter(key -> getShard(key).group() == group).forEach(exposedKeys::add);
        List<Integer> ownerIds = durableState.getTopology().getShards().stream()
                .filter(shard -> shard.group() == group)
                .flatMap(shard -> cluster.listServingInstances(shard).stream())
                .map(ShardNode.Instance::nodeId)
                .toList();
        int witnessId = ownerIds.isEmpty() ? -1 : events.drawElement(ownerIds);
        events.log(() -> "FAULT log group " + group + " restarts on old disks; the witness is " + witnessId);
        restoreTimestamp = events.createTimestamp();
        backup.restore();
        events.schedule(
                random.nextLong(3_000_000),
                cluster.getNetwork()
                        .addPartition((sender, receiver) -> sender == witnessId && NodeIds.isLogNode(receiver)));
        // An empty log and empty stores on all homes cannot be told from a first start.
        boolean mayLoseStores = !isBackupEmpty || cluster.getTopology().findShard(witnessId) != null;
        if (mayLoseStores && events.drawBoolean(0.3)) {
            cluster.getShardNodes().stream()
                    .filter(node -> node.getNodeId() != witnessId)
                    .forEach(node -> restartNode(node, SimulatedStore.Recovery.WIPED));
            return List.of();
        }
        List<ShardNode> absentNodes = new ArrayList<>();
        for (ShardNode node : cluster.getShardNodes()) {
            if (node.getNodeId() == witnessId || events.drawBoolean(0.3)) {
                continue;
            }
            if (events.drawBoolean(0.2)) {
                node.getProcess().crash();
                absentNodes.add(node);
            } else if (mayLoseStores) {
                restartNode(node, events.drawElement(List.of(SimulatedStore.Recovery.values())));
            }
        }
        return absentNodes;
    }

    private void checkQuery(ClientRequest query) {
        ServiceKey key = query.getProgram().target();
        Set<?> fields = ((Map<?, ?>) Scenario.getLastResult(query)).keySet();
        boolean followsAcceptance = query.getEndTimestamp() > acceptanceTimestamp;
        for (Write write : writes) {
            ClientRequest command = write.request;
            if (!command.getProgram().target().equals(key)) {
                continue;
            }
            boolean isPresent = fields.contains(write.field);
            if (command.isRefused()) {
                assertThat(isPresent)
                        .as("%s shows the refused %s", query, command)
                        .isFalse();
            } else if (isForged(write)) {
                boolean isRepaired = query.getStartTimestamp() > durableState.getDoneTimestamp(1)
                        && !(followsAcceptance && mayLoseRepair);
                assertThat(isPresent && isRepaired)
                        .as("%s shows the forged %s", query, command)
                        .isFalse();
            } else if (command.isAcknowledged() && command.getEndTimestamp() < query.getStartTimestamp()) {
                assertThat(isPresent || (followsAcceptance && mayBeLost(command)))
                        .as("%s shows %s", query, command)
                        .isTrue();
            }
        }
    }

    /** Keys that a lost move or split gave to the group start empty. */
    private boolean mayBeLost(ClientRequest command) {
        ServiceKey key = command.getProgram().target();
        return exposedKeys.contains(key)
                && command.getStartTimestamp() < restoreTimestamp
                && (command.getEndTimestamp() > backupTimestamp || movedKeys.contains(key));
    }

    private List<?> readKeys() {
        runUntil("every shard is served", this::isEveryShardServed);
        runUntil("every command ends", () -> writes.stream().noneMatch(write -> write.request.isPending()));
        List<Object> values = new ArrayList<>();
        for (ServiceKey key : keys) {
            long deadlineMillis = events.getMillis() + TIMEOUT_MILLIS;
            do {
                submitQuery(key);
                events.runFor(REQUEST_INTERVAL_MILLIS);
            } while (!queries.getLast().isAcknowledged() && events.getMillis() < deadlineMillis);
            values.add(Scenario.getLastResult(queries.getLast()));
        }
        return values;
    }

    private void runTraffic(long durationMillis) {
        long endMillis = events.getMillis() + durationMillis;
        runTrafficUntil("the time has passed", () -> events.getMillis() >= endMillis);
    }

    private void runTrafficUntil(String description, BooleanSupplier condition) {
        long deadlineMillis = events.getMillis() + TIMEOUT_MILLIS;
        while (!condition.getAsBoolean()) {
            assertThat(events.getMillis()).as(description).isLessThan(deadlineMillis);
            submitQuery(events.drawElement(keys));
            if (events.drawBoolean(0.3)) {
                submitWrite(events.drawElement(keys));
            }
            events.runFor(REQUEST_INTERVAL_MILLIS);
            if (restoreTimestamp == DurableState.NEVER) {
                keys.stream()
                        .filter(key -> !isBackupEmpty && !getShard(key).equals(ownersAtBackup.get(key)))
                        .forEach(movedKeys::add);
            }
        }
    }

    private void runUntil(String description, BooleanSupplier condition) {
        assertThat(events.runUntil(condition, TIMEOUT_MILLIS)).as(description).isTrue();
    }

    private void submitQuery(ServiceKey key) {
        queries.add(submitProgram(Scenario.USER, Program.createQuery(key, new Instruction.GetAll())));
    }

    private void submitWrite(ServiceKey key) {
        String field = "w" + writes.size();
        String principal = isForging && events.drawBoolean(0.3) ? Scenario.FORGER : Scenario.USER;
        Program program = Program.createCommand(key, new Instruction.Put(field, new Value.Int(1)));
        writes.add(new Write(submitProgram(principal, program), field));
    }

    private ClientRequest submitProgram(String principal, Program program) {
        ShardNode server =
                events.drawElement(cluster.getShardNodes(program.target().service()));
        return simulation.getClients().submit(server.getNewestInstance(), principal, program);
    }

    private ShardInfo getShard(ServiceKey key) {
        return durableState
                .getTopology()
                .getShard(cluster.getOwner(key.service(), key.key()).getNodeId());
    }

    private boolean isEveryShardServed() {
        return durableState.getTopology().getShards().stream()
                .noneMatch(shard -> cluster.listServingInstances(shard).isEmpty());
    }

    private boolean hasStopped(int logGroup) {
        var leader = cluster.getGroupLog(logGroup).findLeader();
        return leader != null && leader.getStateMachine().getLineage().isStopped();
    }

    private static boolean isForged(Write write) {
        return write.request.getPrincipal().equals(Scenario.FORGER);
    }

    private static void restartNode(ShardNode node, SimulatedStore.Recovery recovery) {
        node.getProcess().crash();
        node.restart(recovery);
    }
}
