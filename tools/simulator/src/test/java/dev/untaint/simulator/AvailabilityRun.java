package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.call;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.placement.Assignment;
import dev.untaint.model.placement.ShardReport;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.message.Routed;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.shard.stream.ShardOptions;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.cluster.ShardNode;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Two services in two log groups. Commands enter at {@link Scenario#A}, and call a key on each shard of the other. */
final class AvailabilityRun {
    private static final long COMMAND_INTERVAL_MILLIS = 200;

    final Scenario scenario;
    final Cluster cluster;
    final List<ShardNode> nodes;
    final List<ServiceKey> keys;

    private final List<ClientRequest> commands = new ArrayList<>();

    AvailabilityRun(long seed, int processCount) {
        scenario = new Scenario(
                seed,
                new ClusterOptions(2, 2, processCount, ClusterOptions.LONG_RETENTION_MILLIS, 0, ShardOptions.DEFAULTS));
        cluster = scenario.getCluster();
        nodes = cluster.getShardNodes("s1");
        keys = nodes.stream().map(this::findKey).toList();
        scenario.runFor(6_000);
        sendCommands(1_000);
    }

    private ServiceKey findKey(ShardNode home) {
        return IntStream.range(0, 100)
                .mapToObj(index -> new ServiceKey("s1", "k" + index))
                .filter(key -> scenario.getShard(key).equals(home))
                .findFirst()
                .orElseThrow();
    }

    /** From now on, it takes {@code copyMillis} to fill an empty store, as with a large shard. */
    void delayCopies(long copyMillis) {
        Map<List<Integer>, Long> startMillisByCopy = new HashMap<>();
        cluster.getNetwork().addFilter(envelope -> {
            if (!(envelope.message() instanceof StreamMessage.Fetch fetch)) {
                return envelope;
            }
            int shardId = envelope.toSentMessage() instanceof Routed routed ? routed.senderId() : envelope.sender();
            List<Integer> copy = List.of(envelope.sender(), shardId);
            long now = cluster.getEvents().getMillis();
            if (fetch.afterPosition() > 0) {
                startMillisByCopy.remove(copy);
                return envelope;
            }
            return now - startMillisByCopy.computeIfAbsent(copy, _ -> now) < copyMillis ? null : envelope;
        });
    }

    /**
     * Each page of a stream takes {@code pageMillis} to reach {@code node}. Its sender's later messages wait behind
     * it. Returns the action that ends the limit.
     */
    Runnable limitBandwidth(ShardNode node, long pageMillis) {
        Map<Integer, Long> idleMillisBySender = new HashMap<>();
        return cluster.getNetwork().addFilter(envelope -> {
            if (envelope.receiver() != node.getNodeId() || !(envelope.message() instanceof StreamMessage.FromGroup)) {
                return envelope;
            }
            long now = cluster.getEvents().getMillis();
            long arrivalMillis = Math.max(now, idleMillisBySender.getOrDefault(envelope.sender(), now))
                    + (envelope.message() instanceof StreamMessage.Fetched ? pageMillis : 0);
            idleMillisBySender.put(envelope.sender(), arrivalMillis);
            cluster.getEvents()
                    .schedule(
                            1_000 * (arrivalMillis - now),
                            () -> cluster.getNetwork().inject(envelope));
            return null;
        });
    }

    ShardInfo getShard(ServiceKey key) {
        return scenario.getShard(key).getInfo();
    }

    Assignment getAssignment(ServiceKey key) {
        return cluster
                .getMetadataLog()
                .findLeader()
                .getStateMachine()
                .getPlacementStatus()
                .state()
                .table()
                .assignments()
                .stream()
                .filter(assignment -> assignment.shardId() == getShard(key).id())
                .findFirst()
                .orElseThrow();
    }

    /** Returns the role that the coordinator shows. */
    ShardReport.Role getRole(ShardNode node, ServiceKey key) {
        return Objects.requireNonNull(cluster.getMetadataLog()
                        .findLeader()
                        .getStateMachine()
                        .getPlacementStatus()
                        .findShardReport(node.getNodeId(), getShard(key).id()))
                .role();
    }

    ShardNode getOwner(ServiceKey key) {
        return Objects.requireNonNull(findOwner(key));
    }

    @Nullable ShardNode findOwner(ServiceKey key) {
        return cluster.listServingInstances(getShard(key)).stream()
                .map(instance -> (ShardNode) cluster.getNode(instance.nodeId()))
                .findFirst()
                .orElse(null);
    }

    ShardNode getStandby(ServiceKey key) {
        return (ShardNode) cluster.getNode(getAssignment(key).standbyId());
    }

    int getLeaderId(ServiceKey key) {
        return cluster.getGroupLog(getShard(key).group()).findLeader().getNodeId();
    }

    /** Returns the action that ends the cut. */
    Runnable cutLink(int nodeId, int peerId, boolean blocksOutgoing, boolean blocksIncoming) {
        return cluster.getNetwork()
                .addPartition((sender, receiver) -> (blocksOutgoing && sender == nodeId && receiver == peerId)
                        || (blocksIncoming && sender == peerId && receiver == nodeId));
    }

    void stopGracefully(ShardNode node) {
        ShardNode.Instance instance = node.getNewestInstance();
        instance.process().execute(() -> instance.host().stop(instance.process()::crash));
        sendCommandsUntil("the process has stopped", instance.process()::isCrashed, 80_000);
    }

    void restartUntilReady(ShardNode node, SimulatedStore.Recovery recovery) {
        node.restart(recovery);
        sendCommandsUntil(
                "the process is ready",
                () -> node.getNewestInstance().host().findReadinessError().isEmpty(),
                300_000);
    }

    void sendCommandsUntil(String description, BooleanSupplier condition, long timeoutMillis) {
        long deadlineMillis = cluster.getEvents().getMillis() + timeoutMillis;
        while (!condition.getAsBoolean()) {
            assertThat(cluster.getEvents().getMillis()).as(description).isLessThan(deadlineMillis);
            sendCommands(COMMAND_INTERVAL_MILLIS);
        }
    }

    void sendCommands(long durationMillis) {
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += COMMAND_INTERVAL_MILLIS) {
            ServiceKey key = keys.get(commands.size() % keys.size());
            commands.add(scenario.startCommand(USER, Scenario.A, call(Program.createCommand(key, add(1)))));
            scenario.runFor(COMMAND_INTERVAL_MILLIS);
        }
    }

    /** Asserts that a process other than {@code previousOwner} serves {@code key} within {@code timeoutMillis}. */
    void assertTakeover(ServiceKey key, ShardNode previousOwner, long timeoutMillis) {
        sendCommandsUntil(
                "another process serves the shard",
                () -> findOwner(key) != null && !previousOwner.equals(findOwner(key)),
                timeoutMillis);
    }

    /** Excludes the commands so far from {@link #assertNoFailure}. */
    void discardOutcomes() {
        commands.forEach(scenario::waitForOutcome);
        commands.clear();
    }

    void assertNoFailure() {
        commands.forEach(scenario::waitForOutcome);
        assertThat(commands.stream()
                        .filter(command -> !command.isAcknowledged())
                        .limit(3))
                .as("failed commands")
                .isEmpty();
    }
}
