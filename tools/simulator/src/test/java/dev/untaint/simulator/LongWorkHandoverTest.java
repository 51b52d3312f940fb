package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.model.record.Value;
import dev.untaint.model.topology.Topology;
import dev.untaint.shard.stream.ShardOptions;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.cluster.ShardNode;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.Clients;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A key changes its owner while long work runs on it, and short commands arrive for it. */
class LongWorkHandoverTest {
    private static final long WORK_MILLIS = 28_000;
    private static final long REQUEST_INTERVAL_MILLIS = 100;
    private static final Instruction COUNT = new Instruction.Add("count", 1);

    private final Map<ClientRequest, Long> startMillisByRequest = new LinkedHashMap<>();
    private Scenario scenario;
    private ServiceKey key;
    private ShardNode.Instance server;

    enum Work {
        COMMAND,
        KEYED_COMMAND,
        LOCAL_KEYED_COMMAND,
        SLEEPING_CHILD,
        STEPPING_CHILD,
        EFFECTS
    }

    @ParameterizedTest
    @EnumSource
    void stopFailsNothingAndHoldsCommandsBriefly(Work work) {
        startScenario(2);
        ShardNode owner = scenario.getShard(key);
        ShardNode.Instance instance = owner.getNewestInstance();
        server = scenario.getCluster().getShardNodes(key.service()).stream()
                .filter(node -> !node.equals(owner))
                .findFirst()
                .orElseThrow()
                .getNewestInstance();
        ClientRequest request = startWork(work);
        boolean[] stopped = {false};
        instance.process().execute(() -> instance.host().stop(() -> stopped[0] = true));

        sendCommandsUntil(work, () -> stopped[0], work == Work.COMMAND ? WORK_MILLIS + 2_000 : 8_000);

        scenario.waitForOutcome(request);
        instance.process().crash();
        owner.restart(SimulatedStore.Recovery.INTACT);
        assertNothingFailed(request, 1_000);
    }

    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {"COMMAND", "LOCAL_KEYED_COMMAND"})
    void splitLeavesRepeatableWorkToTheNewShard(Work work) {
        startScenario(1);
        server = scenario.getShard(key).getNewestInstance();
        ClientRequest request = startWork(work);
        Topology topology = scenario.getCluster().getDurableState().getTopology();
        int sourceId = scenario.getShard(key).getInfo().id();
        ShardNode added = scenario.getCluster().startShard(key.service(), 1);
        scenario.getSimulation()
                .getAdministrator()
                .submitAfter(0, new MetadataCommand.ChangeLayout(topology.createSplit(sourceId, added.getInfo())));

        sendCommandsUntil(work, () -> scenario.getShard(key).equals(added), 10_000);

        assertNothingFailed(request, 2_000);
    }

    private void startScenario(int processCount) {
        scenario = new Scenario(
                new ClusterOptions(2, 2, processCount, ClusterOptions.LONG_RETENTION_MILLIS, 0, ShardOptions.DEFAULTS));
        scenario.runFor(4_000);
        key = IntStream.range(0, 100)
                .mapToObj(index -> new ServiceKey("s0", "k" + index))
                .filter(candidate -> Topology.getSplitHash(candidate.key()) > Integer.MAX_VALUE / 2)
                .findFirst()
                .orElseThrow();
    }

    /** The work adds 1 to the key's field at its start, and 1 at its end. */
    private ClientRequest startWork(Work work) {
        List<Instruction> instructions = new ArrayList<>(List.of(add(1)));
        long sleepMillis = work == Work.STEPPING_CHILD ? 50 : WORK_MILLIS;
        for (long millis = 0; work != Work.EFFECTS && millis < WORK_MILLIS; millis += sleepMillis) {
            instructions.add(new Instruction.Sleep(sleepMillis));
        }
        instructions.add(add(1));
        Program program = Program.createCommand(key, instructions.toArray(Instruction[]::new));
        Clients clients = scenario.getSimulation().getClients();
        ClientRequest request = switch (work) {
            case COMMAND, EFFECTS -> clients.submit(server, USER, program);
            case KEYED_COMMAND -> clients.submit(server, USER, program, "key");
            case LOCAL_KEYED_COMMAND ->
                clients.submit(scenario.getShard(key).getNewestInstance(), USER, program, "key");
            case SLEEPING_CHILD, STEPPING_CHILD ->
                clients.submit(server, USER, Program.createCommand(key, new Instruction.Send(program, 0)));
        };
        scenario.getSimulation().getSink().setDelayMillis(9_000);
        sendCommand(work);
        return request;
    }

    private void sendCommandsUntil(Work work, BooleanSupplier condition, long timeoutMillis) {
        for (long millis = 0; millis < timeoutMillis && !condition.getAsBoolean(); millis += REQUEST_INTERVAL_MILLIS) {
            sendCommand(work);
        }
        assertThat(condition.getAsBoolean())
                .as("the key has moved within %d ms", timeoutMillis)
                .isTrue();
    }

    private void sendCommand(Work work) {
        Program program = work == Work.EFFECTS
                ? Program.createCommand(key, COUNT, new Instruction.Emit(EffectType.PAYOUT, 0))
                : Program.createCommand(key, COUNT);
        startMillisByRequest.put(
                scenario.getSimulation().getClients().submit(server, USER, program),
                scenario.getCluster().getEvents().getMillis());
        scenario.runFor(REQUEST_INTERVAL_MILLIS);
    }

    private void assertNothingFailed(ClientRequest longRequest, long maxLatencyMillis) {
        scenario.runFor(2 * WORK_MILLIS);
        assertThat(longRequest.isAcknowledged()).as("%s", longRequest).isTrue();
        assertThat(startMillisByRequest).allSatisfy((request, startMillis) -> {
            assertThat(request.isAcknowledged()).as("%s", request).isTrue();
            assertThat(request.getEndMillis() - startMillis).isLessThan(maxLatencyMillis);
        });
        assertThat(scenario.readField(key)).isEqualTo(new Value.Int(2));
        scenario.assertPromisesHold();
    }
}
