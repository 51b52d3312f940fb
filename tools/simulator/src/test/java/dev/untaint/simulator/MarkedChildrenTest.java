package dev.untaint.simulator;

import static dev.untaint.simulator.EffectScenario.sendChild;
import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.analysis.report.ReportPart;
import dev.untaint.analysis.report.block.ReportRow;
import dev.untaint.analysis.report.member.MarkedChildList;
import dev.untaint.control.coordinator.Repair;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.Confirmation;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.selector.FoundRequest;
import dev.untaint.model.selector.Selector;
import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.invariant.SimulatedReports;
import dev.untaint.simulator.replay.SentChild;
import dev.untaint.simulator.workload.Instruction;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The user's token is stolen after an honest request has set a timer, which later sends a credit. */
class MarkedChildrenTest {
    private static final long TIMER_MILLIS = 3_000;
    private static final long LATE_MILLIS = 30_000;
    /** Ends the call while the forger's write counts. */
    private static final Instruction GUARD = new Instruction.AtLeast(Scenario.FIELD, 0, true);

    private final Scenario scenario = new Scenario();

    @AfterEach
    void checkPromises() {
        scenario.assertPromisesHold();
    }

    @ParameterizedTest
    @CsvSource({"REMOVE, 0", "REMOVE, 30000", "REPLAY, 0", "REPLAY, 30000"})
    void startedOrPendingCreditIsListedByItsRoot(RepairKind kind, long creditDelayMillis) throws Exception {
        long rootId = setTimer(sendChild(B, creditDelayMillis, add(1_000)));

        List<FoundRequest> children = listConfirmedChildren(repairFrom(kind, getTheftMillis(rootId)));

        assertThat(children).map(child -> child.ancestry().findRootId()).containsExactly(rootId);
    }

    @ParameterizedTest
    @EnumSource(names = {"REMOVE", "REPLAY"})
    void childrenOfAMarkedRootNeedNoConfirmation(RepairKind kind) throws Exception {
        long rootId = setTimer(sendChild(B, 0, add(1_000)));

        assertThat(listConfirmedChildren(repairFrom(kind, Ids.getTimeMillis(rootId))))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"0, false", "30000, false", "30000, true"})
    void childThatAnEarlierReplayAddedIsListed(long creditDelayMillis, boolean isReleased) throws Exception {
        scenario.runCommand(FORGER, A, set(-1));
        long rootId = setTimer(GUARD, sendChild(B, creditDelayMillis, add(1_000)));
        scenario.runRepair(RepairKind.REPLAY, FORGER);
        if (isReleased) {
            scenario.releaseHeldWork();
        }

        assertThat(listConfirmedChildren(repairFrom(RepairKind.REMOVE, getTheftMillis(rootId))))
                .hasSize(1);
    }

    @Test
    void rangeOfAnEarlierRepairNeedsAConfirmationForANewChild() throws Exception {
        scenario.runCommand(FORGER, A, set(-1));
        long rootId = setTimer(GUARD, sendChild(B, 0, add(1_000)));
        assertThat(listConfirmedChildren(repairFrom(RepairKind.REMOVE, getTheftMillis(rootId))))
                .isEmpty();

        assertThat(listConfirmedChildren(scenario.runRepair(RepairKind.REPLAY, FORGER)))
                .hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, LATE_MILLIS})
    void resubmitOfTheSenderNeedsAConfirmationForItsMarkedChild(long creditDelayMillis) throws Exception {
        long rootId = scenario.runCommand(
                        USER, A, sendChild(A, TIMER_MILLIS, Scenario.GET, sendChild(B, creditDelayMillis, add(1_000))))
                .getResponse()
                .requestId();
        scenario.runFor(TIMER_MILLIS * 2 / 3);
        scenario.runCommand(USER, A, set(1));
        scenario.runFor(TIMER_MILLIS);
        long removalId = repairFrom(RepairKind.REMOVE, getTheftMillis(rootId));
        assertThat(listConfirmedChildren(removalId)).isEmpty();

        assertThat(listConfirmedChildren(scenario.runRepair(RepairKind.RESUBMIT, removalId)))
                .map(child -> child.ancestry().findRootId())
                .containsExactly(rootId);
        assertThat(listConfirmedChildren(scenario.runRepair(RepairKind.REVERT, removalId)))
                .isEmpty();
    }

    @Test
    void releaseWithinTheRangeMarksNoEarlierChild() throws Exception {
        scenario.runCommand(FORGER, A, set(-1));
        long rootId = scenario.runCommand(USER, A, GUARD, sendChild(B, LATE_MILLIS, add(1_000)))
                .getResponse()
                .requestId();
        scenario.runFor(TIMER_MILLIS);
        scenario.runRepair(RepairKind.REPLAY, FORGER);
        scenario.releaseHeldWork();

        assertThat(listConfirmedChildren(repairFrom(RepairKind.REMOVE, getTheftMillis(rootId))))
                .isEmpty();

        scenario.runFor(LATE_MILLIS);
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(1_000));
    }

    @Test
    void childThatAnEarlierReplayAddedIsListedByItsRoot() throws Exception {
        scenario.runCommand(FORGER, A, set(-1));
        long rootId = setTimer(GUARD, sendChild(B, 0, add(1_000)));
        scenario.runRepair(RepairKind.REPLAY, FORGER);

        List<FoundRequest> children = listConfirmedChildren(repairFrom(RepairKind.REMOVE, getTheftMillis(rootId)));

        assertThat(children.getFirst().ancestry().findRootId())
                .as("root of the new child")
                .isEqualTo(rootId);
    }

    @ParameterizedTest
    @CsvSource({"REMOVE, 0", "REMOVE, 30000", "REPLAY, 0", "REPLAY, 30000"})
    void heldIdMarksAPendingOrFinishedRelease(RepairKind kind, long waitMillis) {
        scenario.runCommand(FORGER, A, set(-1));
        scenario.runCommand(USER, B, set(1));
        scenario.runCommand(USER, A, GUARD, sendChild(B, LATE_MILLIS, add(1_000)));
        scenario.runRepair(RepairKind.REPLAY, FORGER);
        scenario.releaseHeldWork();
        scenario.runFor(waitMillis);
        long[] heldIds = {
            SentChild.listAll(scenario.getCluster().getDurableState())
                    .getLast()
                    .request()
                    .getHeldId()
        };

        long repairId = scenario.runRepair(kind, nowMillis -> new Selector(null, 0, nowMillis, heldIds, null), 0);
        scenario.runFor(LATE_MILLIS);
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(1));

        scenario.runRepair(RepairKind.REVERT, repairId);
        scenario.releaseHeldWork();
        scenario.runFor(LATE_MILLIS);
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(1_001));
    }

    /** {@code ConfirmationCheck} compares the count with the senders that the oracle keeps. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
    void countEqualsTheListForRandomJobs(long seed) throws Exception {
        var random = new SplittableRandom(seed);
        long startMillis = Ids.getTimeMillis(
                scenario.runCommand(FORGER, A, set(-1)).getResponse().requestId());
        for (int job = 0; job < 8; job++) {
            Instruction body = add(1);
            for (int depth = random.nextInt(1, 4); depth > 0; depth--) {
                long delayMillis = random.nextInt(5) == 0 ? LATE_MILLIS : random.nextLong(TIMER_MILLIS);
                body = random.nextInt(3) == 0
                        ? sendChild(A, delayMillis, GUARD, sendChild(B, 0, body))
                        : sendChild(B, delayMillis, body);
            }
            scenario.runCommand(USER, A, body);
            scenario.runFor(random.nextLong(500));
        }
        scenario.runFor(TIMER_MILLIS);
        boolean replaysFirst = random.nextBoolean();
        if (replaysFirst) {
            scenario.runRepair(RepairKind.REPLAY, FORGER);
            if (random.nextBoolean()) {
                scenario.releaseHeldWork();
            }
        }

        RepairKind kind = random.nextBoolean() ? RepairKind.REMOVE : RepairKind.REPLAY;
        assertCountEqualsList(repairFrom(kind, startMillis + random.nextLong(1_000, TIMER_MILLIS)));
        if (!replaysFirst) {
            assertCountEqualsList(scenario.runRepair(RepairKind.REPLAY, FORGER));
        }
    }

    private void assertCountEqualsList(long repairId) throws Exception {
        Repair repair = scenario.getCluster().getDurableState().getRepairs().getLast();
        assertThat(Confirmation.ALLOW_MARKED_CHILDREN.countCases(
                        Objects.requireNonNull(repair.findCommit()).counts()))
                .isEqualTo(listConfirmedChildren(repairId).size());
    }

    /** Returns the id of the honest request, once its timer has run {@code instructions}. */
    private long setTimer(Instruction... instructions) {
        long rootId = scenario.runCommand(USER, A, sendChild(A, TIMER_MILLIS, instructions))
                .getResponse()
                .requestId();
        scenario.runFor(TIMER_MILLIS + 1_000);
        return rootId;
    }

    private static long getTheftMillis(long rootId) {
        return Ids.getTimeMillis(rootId) + TIMER_MILLIS / 2;
    }

    private long repairFrom(RepairKind kind, long fromMillis) {
        return scenario.runRepair(kind, nowMillis -> new Selector(USER, fromMillis, nowMillis, null, null), 0);
    }

    /** Returns the list of the last repair, which must have asked for the confirmation if and only if it has a row. */
    private List<FoundRequest> listConfirmedChildren(long repairId) throws Exception {
        DurableState state = scenario.getCluster().getDurableState();
        var reports = new SimulatedReports(state);
        List<FoundRequest> children = new ArrayList<>();
        MarkedChildList.forEachLine(
                reports.readPart(ReportPart.MARKED_CHILDREN, state.getEpoch(), true),
                new SimulatedReports(state, true),
                reports::encodeRow,
                SimulatedReports.createMemory(),
                line -> children.add(((ReportRow.MarkedChild) reports.decodeRow(line)).request()));
        assertThat(scenario.getSimulation()
                        .getAdministrator()
                        .getConfirmations(repairId)
                        .contains(Confirmation.ALLOW_MARKED_CHILDREN))
                .isEqualTo(!children.isEmpty());
        return children;
    }
}
