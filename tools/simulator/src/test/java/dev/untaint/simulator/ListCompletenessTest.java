package dev.untaint.simulator;

import static dev.untaint.simulator.EffectScenario.emitPayout;
import static dev.untaint.simulator.EffectScenario.sendChild;
import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.USER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.analysis.report.ReportPart;
import dev.untaint.analysis.report.block.ReportGaps;
import dev.untaint.analysis.report.block.ReportRow;
import dev.untaint.analysis.report.honest.StoppedList;
import dev.untaint.analysis.selection.Resolution;
import dev.untaint.analysis.selection.RetentionWindow;
import dev.untaint.analysis.selection.Selection;
import dev.untaint.analysis.selection.SelectorResolver;
import dev.untaint.faults.ExpectedFailure;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.Confirmation;
import dev.untaint.model.repair.Pin;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.replay.StopReason;
import dev.untaint.model.selector.RootCallFilter;
import dev.untaint.model.selector.Selector;
import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.invariant.SimulatedReports;
import dev.untaint.simulator.workload.Administrator;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A list of a committed repair has each of its rows once, or says that it may lack some. */
class ListCompletenessTest extends ExpiredSenderTestBase {
    private static final long REVIEW_MILLIS = RETENTION_MILLIS / 2;
    /** Ends the call while the forger's write counts. */
    private static final Instruction GUARD = new Instruction.AtLeast(Scenario.FIELD, 0, true);

    private static final Pin PIN = new Pin(B.service(), Scenario.FIELD);

    @ParameterizedTest
    @EnumSource(names = {"REMOVE", "REPLAY"})
    void noListLosesARowSilentlyWhileItsRecordsExpire(RepairKind kind) throws Exception {
        scenario.runCommand(FORGER, A, Scenario.set(-1));
        scenario.runCommand(FORGER, B, Scenario.set(7));
        scenario.runCommand(USER, A, GUARD, sendChild(A, 0, Scenario.add(1)));
        scenario.waitForOutcome(
                scenario.getSimulation().submit(USER, new Program(A, false, List.of(Scenario.GET), false)));
        scenario.readField(A);
        Administrator administrator = scenario.getSimulation().getAdministrator();
        scenario.runFor(10);
        administrator.createRepair(
                kind, nowMillis -> new Selector(FORGER, 0, nowMillis, null, null), 0, List.of(PIN), false, _ -> {});
        runWithTraffic(REVIEW_MILLIS);
        // Without records just before the commit, an expiry ends exactly at it.
        scenario.runFor(3_000);
        administrator.getConfirmations(1).add(Confirmation.KEEP_PINNED_WRITES);
        administrator.submitAfter(0, administrator.createApply(1, Long.MAX_VALUE));
        scenario.waitForDone();
        Map<ReportPart, List<String>> expectedRows = new EnumMap<>(ReportPart.class);
        for (ReportPart part : ReportPart.values()) {
            expectedRows.put(part, readCompleteList(part, 1).orElseThrow());
        }
        assertThat(expectedRows.get(ReportPart.PINNED_WRITES)).hasSize(1);

        Set<ReportPart> flaggedParts = EnumSet.noneOf(ReportPart.class);
        while (!hasCommitExpired()) {
            for (ReportPart part : ReportPart.values()) {
                readCompleteList(part, 1)
                        .ifPresentOrElse(
                                rows -> assertThat(rows).as("%s", part).isEqualTo(expectedRows.get(part)),
                                () -> flaggedParts.add(part));
            }
            assertThat(listStopReasons()).doesNotContain(StopReason.RECORD_INCOMPLETE);
            runWithTraffic(1_000);
        }
        assertThat(flaggedParts).contains(ReportPart.PINNED_WRITES).doesNotContain(ReportPart.CHANGES);
    }

    @Test
    void exposedQueriesOfARevertAreIncompleteAfterACrash() throws Exception {
        scenario.runCommand(FORGER, B, Scenario.set(80));
        long removalId = scenario.runRepair(RepairKind.REMOVE, FORGER);
        runEvent(Event.RESTART);

        scenario.runRepair(RepairKind.REVERT, removalId);

        assertThat(readCompleteList(ReportPart.EXPOSED, 2)).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"REMOVE", "REPLAY"})
    void pinnedWritesIncludeThoseOfAMarkedRequestThatWasAlreadyRemoved(RepairKind kind) throws Exception {
        scenario.runCommand(FORGER, B, new Instruction.Put("rate", new Value.Int(99)));
        scenario.runCommand("eve", B, new Instruction.Get("rate"), Scenario.set(5));
        scenario.runCommand(USER, B, new Instruction.Get("rate"), Scenario.set(6));
        scenario.runRepair(RepairKind.REMOVE, FORGER, PIN);

        scenario.runRepair(kind, "eve");

        assertThat(readRows(ReportPart.PINNED_WRITES, 2, new ReportGaps()))
                .map(ReportRow.PinnedWrite.class::cast)
                .map(row -> row.request().principal() + " " + row.marked())
                .containsExactly("eve true");
    }

    @Test
    void expiredWorkHasWhatTheRepairHasStopped() throws Exception {
        scenario.runCommand(FORGER, A, sendChild(B, 2 * DELAY_MILLIS, EMIT), emitPayout("forged", 2 * DELAY_MILLIS));
        scenario.runCommand(USER, A, sendChild(B, 2 * DELAY_MILLIS, EMIT));
        scenario.runFor(RETENTION_MILLIS + 10_000);
        scenario.getShard(A).getProcess().crash();
        repairForger(true);
        repairForger(true);
        assertThat(readCompleteList(ReportPart.EXPIRED_WORK, 1))
                .as("the list while its shard is down")
                .isEmpty();

        scenario.getShard(A).restart(SimulatedStore.Recovery.INTACT);
        scenario.waitUntilServing(A);
        scenario.runFor(2_000);

        var gaps = new ReportGaps();
        assertThat(readRows(ReportPart.EXPIRED_WORK, 1, gaps))
                .hasExactlyElementsOfTypes(ReportRow.StoppedEffect.class, ReportRow.StoppedChild.class);
        assertThat(gaps.listReasons()).isEmpty();
        assertThat(readCompleteList(ReportPart.EXPIRED_WORK, 2)).hasValue(List.of());
    }

    @Test
    void readerOfAWriteThatAReplayHasAddedNamesItsWriterAsTheCause() {
        scenario.runCommand(FORGER, A, Scenario.set(-1));
        long writerId = scenario.runCommand("eve", A, GUARD, new Instruction.Put("rate", new Value.Int(80)))
                .getResponse()
                .requestId();
        scenario.runRepair(RepairKind.REPLAY, FORGER);
        long readerId = scenario.runCommand(USER, A, new Instruction.Get("rate"), Scenario.add(1))
                .getResponse()
                .requestId();

        scenario.runRepair(RepairKind.REMOVE, "eve");

        assertThat(getState().getClosures(0).getLast().findCause(readerId)).isEqualTo(writerId);
    }

    @Test
    void selectionCountsAReleasedChildOnce() throws InterruptedException {
        scenario.runCommand(FORGER, A, Scenario.set(-1));
        scenario.runCommand("eve", A, GUARD, sendChild(B, 5_000, Scenario.add(1)));
        scenario.runRepair(RepairKind.REPLAY, FORGER);
        scenario.releaseHeldWork();
        scenario.runFor(6_000);

        Resolution resolution = new SelectorResolver(new SimulatedReports(getState(), true), new RetentionWindow(0, 0))
                .resolve(new Selection(new Selector("eve", 0, Long.MAX_VALUE, null, null), RootCallFilter.NONE, null));

        assertThat(resolution.markedIds()).as("the sender and its child").hasSize(2);
        assertThat(resolution.undoneCount()).isZero();
    }

    @Test
    @ExpectedFailure(message = "the exposed queries")
    void exposedOfAReplayLacksAQueryWhoseCheckHasTheSameResult() throws Exception {
        scenario.runCommand(USER, A, Scenario.set(100));
        scenario.runCommand(FORGER, A, Scenario.add(50));
        scenario.waitForOutcome(scenario.startQuery(A, GUARD));
        scenario.runCommand(USER, A, Scenario.add(1));
        scenario.runFor(2_000);

        scenario.runRepair(RepairKind.REPLAY, FORGER);

        assertThat(readRows(ReportPart.EXPOSED, 1, new ReportGaps()))
                .as("the exposed queries")
                .isEmpty();
    }

    private DurableState getState() {
        return scenario.getCluster().getDurableState();
    }

    private void runWithTraffic(long durationMillis) {
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 500) {
            scenario.runCommand(USER, new ServiceKey(A.service(), "clock"), Scenario.add(1));
            scenario.runCommand(USER, new ServiceKey(B.service(), "clock"), new Instruction.Add("ticks", 1));
            scenario.runFor(500);
        }
    }

    private boolean hasCommitExpired() {
        return IntStream.range(0, getState().getTopology().getGroupCount())
                .anyMatch(group -> getState().getClosures(group).stream()
                        .noneMatch(closure -> closure.endOffset()
                                >= getState().getHistory(group).getStartOffset()));
    }

    private List<StopReason> listStopReasons() throws Exception {
        List<StopReason> reasons = new ArrayList<>();
        var reports = new SimulatedReports(getState());
        StoppedList.addUndescribed(
                        reports.readPart(ReportPart.STOPPED, 1, true),
                        reports::encodeRow,
                        SimulatedReports.createMemory())
                .forEachRowBlock(block ->
                        block.forEachLine(line -> reasons.add(((ReportRow.Stopped) reports.decodeRow(line)).reason())));
        return reasons;
    }

    /** Returns the type of each row, or nothing if the part says that it is incomplete. */
    private Optional<List<String>> readCompleteList(ReportPart part, int epoch) throws Exception {
        var gaps = new ReportGaps();
        List<ReportRow> rows = readRows(part, epoch, gaps);
        return gaps.isEmpty()
                ? Optional.of(rows.stream()
                        .map(row -> row.getClass().getSimpleName())
                        .sorted()
                        .toList())
                : Optional.empty();
    }

    private List<ReportRow> readRows(ReportPart part, int epoch, ReportGaps gaps) throws Exception {
        var reports = new SimulatedReports(getState());
        List<ReportRow> rows = new ArrayList<>();
        gaps.extractFrom(reports.readPart(part, epoch, true))
                .forEachRowBlock(block -> block.forEachLine(line -> rows.add(reports.decodeRow(line))));
        return rows;
    }
}
