package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.call;
import static dev.untaint.simulator.Scenario.set;
import static dev.untaint.simulator.workload.Program.createCommand;
import static dev.untaint.simulator.workload.Program.createQuery;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.coordinator.RepairStatus;
import dev.untaint.model.repair.CommandThrottle;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.selector.Selector;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Replays whose tainted requests arrive faster than they are replayed, beside readers of a clean field of A. */
class ReplayConvergenceTest {
    private static final long STEP_MILLIS = 10;
    private static final long MAX_REPAIR_MILLIS = 45_000;

    private final Scenario scenario = new Scenario();
    private final List<RepairStatus> statuses = new ArrayList<>();

    /** With the time at which each was submitted. */
    private final Map<ClientRequest, Long> untaintedRequests = new LinkedHashMap<>();

    private final List<ClientRequest> links = new ArrayList<>();
    private int stepCount;

    @AfterEach
    void checkPromises() {
        scenario.assertPromisesHold();
    }

    @Test
    void throttleOfAChainSparesTheReadersOfACleanFieldOfItsKey() {
        scenario.runCommand(FORGER, A, set(99));

        replayUnderLoad(
                StreamMessage.TaskResult.class,
                index -> createCommand(
                        index % 2 == 0 ? B : A,
                        call(createQuery(index % 2 == 0 ? A : B, GET)),
                        new Instruction.PlusRegister(set(1))));

        assertThat(listThrottles()).extracting(CommandThrottle::key).containsOnly(A.key(), B.key());
        assertThat(statuses.getLast().counts().taintedRequests()).isEqualTo(1);
        assertUntaintedRequestsWereNotThrottled();
    }

    @Test
    void chainOfStopsAcrossGroupsIsThrottledWithoutAHotKey() {
        scenario.runCommand(FORGER, getEntry(-1), set(99));

        replayUnderLoad(
                ControlMessage.ReplayBatch.class,
                index -> createCommand(getEntry(index), set(1), call(createQuery(getEntry(index - 1), GET)))
                        .withoutReplay());

        assertThat(listThrottles()).isNotEmpty().allMatch(throttle -> !throttle.isExactKey());
        assertUntaintedRequestsWereNotThrottled();
    }

    @Test
    void attemptThatTheEnginesCannotFinishBlamesNoShard() {
        scenario.runCommand(FORGER, getEntry(-1), set(99));
        Scenario.Hold drain =
                scenario.holdMessages(envelope -> Scenario.isInPhase(envelope, ControlMessage.RunPhase.DRAIN));
        startReplay();
        drain.waitForMessage();
        for (int index = 0; index < 70; index++) {
            Instruction read = call(createQuery(getEntry(index - 1), GET));
            scenario.getSimulation()
                    .submit(
                            USER,
                            createCommand(getEntry(index), set(1), new Instruction.Sleep(30), read)
                                    .withoutReplay());
        }
        scenario.runFor(20);
        drain.release();

        waitForDone(ControlMessage.ReplayBatch.class, () -> scenario.runFor(STEP_MILLIS));

        assertThat(statuses.getLast().counts().taintedRequests()).isEqualTo(71);
    }

    private static ServiceKey getEntry(int index) {
        return new ServiceKey(index % 2 == 0 ? A.service() : B.service(), "entry" + index);
    }

    private void replayUnderLoad(Class<?> slowType, IntFunction<Program> createLink) {
        while (links.size() < 40) {
            runStep(createLink);
        }
        startReplay();
        waitForDone(slowType, () -> runStep(createLink));
        assertThat(statuses).anyMatch(status -> status.replayLag().isDiverging());
    }

    private void startReplay() {
        scenario.runFor(10);
        scenario.getSimulation()
                .getAdministrator()
                .createRepair(
                        RepairKind.REPLAY,
                        now -> new Selector(FORGER, 0, now, null, null),
                        0,
                        List.of(),
                        true,
                        _ -> {});
    }

    /** Messages of {@code slowType} get through only at every second step. */
    private void waitForDone(Class<?> slowType, Runnable step) {
        long startMillis = getMillis();
        while (scenario.getCluster().getDurableState().getDoneEpoch() == 0) {
            assertThat(getMillis() - startMillis).isLessThan(MAX_REPAIR_MILLIS);
            Scenario.Hold hold = scenario.holdMessages(envelope -> slowType.isInstance(envelope.message()));
            for (int count = 0; count < 2; count++) {
                step.run();
            }
            hold.release();
            Stream.ofNullable(scenario.getCluster().getMetadataLog().findLeader())
                    .forEach(leader -> statuses.addAll(leader.getStateMachine().listStatuses()));
        }
        assertThat(statuses).noneMatch(status -> status.phase() == RepairStatus.Phase.BLOCKED);
    }

    private void runStep(IntFunction<Program> createLink) {
        links.removeIf(ClientRequest::isRefused);
        if (stepCount % 4 == 0 && (links.isEmpty() || !links.getLast().isPending())) {
            links.add(scenario.getSimulation().submit(USER, createLink.apply(links.size())));
        }
        if (stepCount++ % 16 == 0) {
            var key = new ServiceKey(B.service(), "user" + stepCount);
            untaintedRequests.put(
                    scenario.startCommand(USER, key, call(createQuery(A, new Instruction.Get("fee")))), getMillis());
        }
        scenario.runFor(STEP_MILLIS);
    }

    /** Only the cutover delays them. */
    private void assertUntaintedRequestsWereNotThrottled() {
        scenario.runFor(1_000);
        assertThat(untaintedRequests.keySet()).allMatch(ClientRequest::isAcknowledged);
        assertThat(untaintedRequests.entrySet())
                .filteredOn(request -> request.getKey().getEndMillis() - request.getValue() > 100)
                .hasSizeLessThan(10);
    }

    private List<CommandThrottle> listThrottles() {
        return statuses.stream()
                .flatMap(status -> status.replayLag().throttles().stream())
                .distinct()
                .toList();
    }

    private long getMillis() {
        return scenario.getCluster().getEvents().getMillis();
    }
}
