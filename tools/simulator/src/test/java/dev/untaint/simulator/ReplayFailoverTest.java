package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.call;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.faults.ExpectedFailure;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.replay.RecoveryState;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.topology.LayoutChange;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.protocol.task.TaskItem;
import dev.untaint.shard.stream.ShardOptions;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.environment.Envelope;
import dev.untaint.simulator.workload.Administrator;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A replay of a chain through four log groups repeats only the executions of the groups whose leaders change. */
class ReplayFailoverTest {
    private static final int GROUP_COUNT = 4;
    private static final int LINK_COUNT = 24;
    private static final int COORDINATOR = -1;
    private static final int REPEATED_ELECTION_COUNT = 12;

    /** Each link takes three executions of its root and its callee, also without a failure. */
    private static final int EXECUTIONS_PER_GROUP = 3 * LINK_COUNT / GROUP_COUNT;

    private final Scenario scenario = new Scenario(new ClusterOptions(
            GROUP_COUNT, GROUP_COUNT, 1, ClusterOptions.LONG_RETENTION_MILLIS, 0, ShardOptions.DEFAULTS));

    /** By shard, whose id is that of its group. */
    private final int[] executionCounts = new int[GROUP_COUNT];

    private final Set<List<Object>> taskIds = new HashSet<>();

    static List<List<Integer>> listFailedLogs() {
        return List.of(
                List.of(), List.of(1), List.of(COORDINATOR), List.of(COORDINATOR, 0), List.of(COORDINATOR, 0, 2));
    }

    @ParameterizedTest
    @MethodSource("listFailedLogs")
    void survivorsRepeatNoExecutionIfLeadersChangeHalfway(List<Integer> logs) {
        startReplay(true);
        waitForExecutions(3 * LINK_COUNT / 2);

        logs.forEach(this::electLeader);

        assertReplayRepeatsOnly(logs);
    }

    @Test
    void successorsAndSurvivorsCanFailInTurn() {
        startReplay(true);
        waitForExecutions(LINK_COUNT / 2);
        electLeader(1);
        waitForExecutions(LINK_COUNT / 2 + 3);
        electLeader(2);
        waitForExecutions(3 * LINK_COUNT);
        electLeader(1);

        assertReplayRepeatsOnly(List.of(1, 2));
    }

    @Test
    void replayEndsWithTheFirstLeaderThatLasts() {
        startReplay(true);

        replaceLeadersHalfway(1);

        assertReplayRepeatsOnly(List.of(1));
    }

    @Test
    @ExpectedFailure(message = "the replay is done")
    void replayEndsIfEachLeaderComputesHalfOfItsPart() {
        startReplay(true);

        replaceLeadersHalfway(1);

        assertThat(isDone()).as("the replay is done").isTrue();
    }

    /** Replaces each leader of {@code group} after half of the group's executions, as a long collection would. */
    private void replaceLeadersHalfway(int group) {
        for (int election = 0; election < REPEATED_ELECTION_COUNT && !isDone(); election++) {
            int count = executionCounts[group] + EXECUTIONS_PER_GROUP / 2;
            scenario.waitUntil(count + " calls have run", () -> executionCounts[group] >= count || isDone());
            electLeader(group);
        }
    }

    private boolean isDone() {
        return scenario.getCluster().getDurableState().getDoneEpoch() > 0;
    }

    @ParameterizedTest
    @MethodSource("listFailedLogs")
    void survivorsRepeatNoExecutionIfLeadersChangeInTheFence(List<Integer> logs) {
        var prepare = scenario.holdMessages(envelope -> Scenario.isInPhase(envelope, ControlMessage.RunPhase.PREPARE));
        startReplay(true);
        prepare.waitForMessage();

        logs.forEach(this::electLeader);
        scenario.runFor(1_000);
        prepare.discard();

        assertReplayRepeatsOnly(logs);
    }

    @Test
    @ExpectedFailure(message = "executions of group 0")
    void otherGroupsRepeatNoExecutionIfAStreamMovesHalfway() {
        startReplay(false);
        waitForExecutions(3 * LINK_COUNT / 2);
        Administrator administrator = scenario.getSimulation().getAdministrator();

        administrator.submitAfter(0, new MetadataCommand.ChangeLayout(new LayoutChange.MoveStream(1, 2)));
        scenario.runFor(10_000);
        administrator.submitAfter(0, administrator.createApply(1, Long.MAX_VALUE));

        assertReplayRepeatsOnly(List.of(1, 2));
    }

    @Test
    void runStartsAgainIfABindingStaysUnconfirmed() {
        scenario.getCluster().getNetwork().addFilter(this::reportUnconfirmedBinding);
        startReplay(true);

        scenario.waitForDone();

        assertThat(executionCounts).containsOnly(2 * EXECUTIONS_PER_GROUP);
        scenario.assertPromisesHold();
    }

    /** Only the first run gets such reports. */
    private Envelope reportUnconfirmedBinding(Envelope envelope) {
        return IntStream.of(executionCounts).sum() > 3 * LINK_COUNT
                ? envelope
                : Tampering.setRecoveryState(envelope, RecoveryState.UNCONFIRMED);
    }

    @Test
    void planHasNoReportsWhileAnEngineRecovers() {
        startReplay(false);
        scenario.waitUntil("the plan is complete", this::isPlanReadable);

        electLeader(1);
        waitForExecutions(3 * LINK_COUNT + 1);

        assertThat(findPlanClosure(1)).isNull();
        assertThat(isPlanReadable()).isFalse();
        scenario.waitUntil("the plan is complete again", () -> isPlanReadable() && findPlanClosure(1) != null);
        assertThat(executionCounts[1]).isGreaterThan(3 * EXECUTIONS_PER_GROUP / 2);
    }

    private boolean isPlanReadable() {
        return Objects.requireNonNull(scenario.getCluster().getMetadataLog().findLeader())
                .getStateMachine()
                .requestClosure(1);
    }

    private @Nullable Closure findPlanClosure(int group) {
        return Objects.requireNonNull(scenario.getCluster().getGroupLog(group).findLeader())
                .getStateMachine()
                .findClosure(1);
    }

    private void startReplay(boolean applies) {
        IntStream.range(0, GROUP_COUNT).forEach(link -> scenario.waitUntilServing(getKey(link)));
        scenario.runCommand(USER, getKey(0), set(80));
        scenario.runCommand(FORGER, getKey(0), set(99));
        for (int link = 0; link < LINK_COUNT; link++) {
            Program credit = Program.createCommand(getKey(link + 1), new Instruction.PlusRegister(add(0)));
            scenario.runCommand(USER, getKey(link), GET, call(credit));
        }
        scenario.getCluster().getNetwork().addFilter(envelope -> {
            if (envelope.message() instanceof StreamMessage.RunTask task
                    && taskIds.add(List.of(envelope.receiver(), task.runId(), task.taskId()))) {
                executionCounts[envelope.receiver()] += (int) TaskItem.LIST_CODEC.decode(task.content()).stream()
                        .filter(item -> TaskItem.CODEC.decode(item) instanceof TaskItem.RunCall)
                        .count();
            }
            return envelope;
        });
        scenario.runFor(10);
        scenario.getSimulation()
                .getAdministrator()
                .createRepair(
                        RepairKind.REPLAY,
                        now -> new Selector(FORGER, 0, now, null, null),
                        0,
                        List.of(),
                        applies,
                        _ -> {});
    }

    private void waitForExecutions(int count) {
        scenario.waitUntil(
                count + " calls have run", () -> IntStream.of(executionCounts).sum() >= count);
    }

    private void electLeader(int log) {
        (log == COORDINATOR
                        ? scenario.getCluster().getMetadataLog()
                        : scenario.getCluster().getGroupLog(log))
                .electLeader();
    }

    private void assertReplayRepeatsOnly(List<Integer> failedLogs) {
        scenario.waitForDone();
        assertThat(scenario.readField(getKey(LINK_COUNT))).isEqualTo(new Value.Int(80));
        scenario.assertPromisesHold();
        for (int group = 0; group < GROUP_COUNT; group++) {
            if (!failedLogs.contains(group)) {
                assertThat(executionCounts[group])
                        .as("executions of group %d", group)
                        .isEqualTo(EXECUTIONS_PER_GROUP);
            }
        }
    }

    private static ServiceKey getKey(int link) {
        return new ServiceKey(ClusterOptions.getServiceName(link % GROUP_COUNT), "k" + link);
    }
}
